#include "cli/init.h"

#include <absl/time/clock.h>

#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "cli/key_file.h"
#include "gateway/auth/key_text.h"

namespace waybill {
namespace {

StatusOr<proto::InitRequest> BuildInitRequest(const InitOptions& options) {
  proto::InitRequest request;
  request.set_cluster_id(options.cluster_id != 0 ? options.cluster_id : GenerateClusterId());
  request.set_shard_count(options.shard_count);
  for (const std::string& node : options.nodes) {
    const size_t separator = node.find(':');
    if (separator == std::string::npos || separator == 0 || separator + 1 == node.size()) {
      return MakeError(StatusCode::kInvalidArgument, "--nodes must list NAME:RACK, got '{}'", node);
    }
    proto::Process& process = *request.add_nodes();
    process.set_name(node.substr(0, separator));
    process.set_rack(node.substr(separator + 1));
  }
  return request;
}

}  // namespace

ClusterId GenerateClusterId() {
  std::random_device device;
  return std::uniform_int_distribution<ClusterId>(1)(device);
}

StatusOr<proto::Topology> InitializeCluster(const InitOptions& options,
                                            std::string_view admin_key_text) {
  ASSIGN_OR_RETURN(proto::InitRequest request, BuildInitRequest(options));
  if (!admin_key_text.empty()) {
    *request.mutable_admin_key() = MakeApiKey(admin_key_text, proto::KEY_ROLE_ADMIN, "initial");
    request.mutable_admin_key()->set_creation_time_us(absl::ToUnixMicros(absl::Now()));
  }
  ASSIGN_OR_RETURN(const auto response,
                   CallCoordinators(options.coordinators, kInitMethod, request));
  return response.topology();
}

Status RunInit(const InitOptions& options, OutputFormat format) {
  const std::string& key_path = options.admin_key_path;
  if (!key_path.empty()) RETURN_IF_ERROR(CheckKeyFilePath(key_path));
  const bool needs_key = !key_path.empty() || !options.coordinators.tls_directory.empty();
  const std::string key_text = needs_key ? GenerateKeyText() : "";
  ASSIGN_OR_RETURN(const proto::Topology topology, InitializeCluster(options, key_text));
  if (!key_path.empty()) RETURN_IF_ERROR(WriteKeyFile(key_path, key_text));
  const bool should_print_key = needs_key && key_path.empty();

  std::map<NodeId, std::string> node_names;
  for (const proto::Process& process : topology.processes()) {
    node_names[process.id()] = process.name();
  }
  Json shards = Json::array();
  std::vector<TableRow> rows = {{"SHARD", "NODES"}};
  for (const proto::Shard& shard : topology.shards()) {
    std::vector<std::string> names;
    for (const auto& replica : shard.replicas()) names.push_back(node_names[replica.node_id()]);
    shards.push_back({{"id", shard.id()}, {"nodes", names}});
    rows.push_back({fmt::to_string(shard.id()), fmt::to_string(fmt::join(names, " "))});
  }
  const std::string cluster_id = fmt::format("{:016x}", topology.cluster_id());
  if (format == OutputFormat::kJson) {
    PrintJson({{"cluster_id", cluster_id},
               {"shards", shards},
               {"admin_key", should_print_key ? Json(key_text) : Json()}});
  } else {
    PrintText(fmt::format("Initialized cluster {}.\n{}", cluster_id, FormatTable(rows)));
    if (should_print_key)
      PrintText(fmt::format("Admin key, which cannot be shown again: {}\n", key_text));
  }
  return OkStatus();
}

}  // namespace waybill
