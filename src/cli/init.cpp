#include "cli/init.h"

#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "cli/addresses.h"
#include "cli/run_task.h"
#include "cli/tls/tls_files.h"
#include "coordinator/coordinator_client.h"

namespace waybill {
namespace {

constexpr Duration kRetryInterval = 25ms;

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

Task<StatusOr<proto::Topology>> SendInitRequest(Runtime& runtime, const InitOptions& options,
                                                const proto::InitRequest& request) {
  RpcClient rpc(runtime);
  CoordinatorClient coordinators(runtime, rpc, options.coordinator_addresses);
  const TimePoint deadline = runtime.clock.GetTime() + options.timeout;
  while (true) {
    if (options.check_progress) CO_RETURN_IF_ERROR(options.check_progress());
    const StatusOr<proto::InitResponse> response = co_await coordinators.Call(kInitMethod, request);
    if (response.ok()) co_return response->topology();
    if (!IsRetryable(response.status())) co_return response.status();
    if (runtime.clock.GetTime() >= deadline) {
      co_return AddContext(response.status(),
                           fmt::format("no coordinator confirmed the initialization within {} s",
                                       options.timeout / 1.0s));
    }
    co_await SleepFor(runtime.clock, kRetryInterval);
  }
}

}  // namespace

ClusterId GenerateClusterId() {
  std::random_device device;
  return std::uniform_int_distribution<ClusterId>(1)(device);
}

StatusOr<proto::Topology> InitializeCluster(const InitOptions& options) {
  for (const std::string& address : options.coordinator_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--coordinators", address));
  }
  ASSIGN_OR_RETURN(const proto::InitRequest request, BuildInitRequest(options));
  ASSIGN_OR_RETURN(const auto tls, LoadAdminTls(options.tls_directory));
  return RunTaskWithTls(tls, SendInitRequest, options, request);
}

Status RunInit(const InitOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const proto::Topology topology, InitializeCluster(options));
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
    PrintJson({{"cluster_id", cluster_id}, {"shards", shards}});
  } else {
    PrintText(fmt::format("Initialized cluster {}.\n{}", cluster_id, FormatTable(rows)));
  }
  return OkStatus();
}

}  // namespace waybill
