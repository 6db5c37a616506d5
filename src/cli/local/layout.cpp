#include "cli/local/layout.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "common/url.h"
#include "manifest/registration.h"
#include "process/system.h"

namespace waybill {

// NOLINTBEGIN: the expansions of nlohmann's macros.
NLOHMANN_JSON_SERIALIZE_ENUM(ProcessRole, {{ProcessRole::kNode, "node"},
                                           {ProcessRole::kCoordinator, "coordinator"},
                                           {ProcessRole::kEtcd, "etcd"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalProcess, name, role, rack, http_port, rpc_port, binary_path,
                                   uses_tls)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, cluster_id, shard_count, rack_count,
                                   spare_node_count, base_port, is_secure, is_initialized,
                                   processes)
// NOLINTEND

namespace {

constexpr int kLayoutFormatVersion = 1;
constexpr uint64_t kReplicasPerShard = 3;
constexpr uint64_t kCoordinatorCount = 3;  // Each has an etcd member.
constexpr uint64_t kPortsPerProcess = 2;
constexpr uint64_t kMaxPortCount = 4000;
constexpr uint64_t kMaxPort = 65535;

std::string FormatRackName(uint64_t index) { return fmt::format("rack-{}", index); }

// Returns the first of the ports for process_count more processes.
StatusOr<uint16_t> FindUnusedPorts(const ClusterLayout& layout, uint64_t process_count) {
  const uint64_t port =
      std::ranges::max(layout.processes, {}, &LocalProcess::rpc_port).rpc_port + 1;
  const uint64_t end_port = std::min(layout.base_port + kMaxPortCount, kMaxPort + 1);
  if (port + process_count * kPortsPerProcess <= end_port) return uint16_t(port);
  return MakeError(StatusCode::kOutOfRange, "the cluster's ports end at {}", port - 1);
}

void AddProcesses(ClusterLayout& layout, ProcessRole role, uint64_t count) {
  for (uint64_t index = 0; index < count; ++index) {
    const uint64_t port = layout.base_port + kPortsPerProcess * layout.processes.size();
    layout.processes.push_back({.name = fmt::format("{}-{}", GetRoleName(role), index),
                                .role = role,
                                .rack = FormatRackName(index % layout.rack_count),
                                .http_port = uint16_t(port),
                                .rpc_port = uint16_t(port + 1),
                                .uses_tls = layout.is_secure});
  }
}

Status CheckFlagMatches(std::string_view flag, std::optional<uint32_t> requested, uint32_t actual) {
  if (requested.value_or(actual) == actual) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{0} {1} contradicts the existing cluster, which was created with {0} {2}", flag,
                   *requested, actual);
}

Status CheckPortIsFree(const LocalProcess& process, uint16_t port) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;  // As in the servers, so that connections in TIME_WAIT do not count.
  setsockopt(probe.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(probe.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    return OkStatus();
  }
  return MakeSystemError("bind", fmt::format("port {} for {}", port, process.name));
}

}  // namespace

std::string_view GetRoleName(ProcessRole role) {
  constexpr std::array kRoleNames = {"node", "coordinator", "etcd"};
  return kRoleNames.at(size_t(role));
}

std::string LocalProcess::GetHttpAddress() const { return fmt::format("127.0.0.1:{}", http_port); }

std::string LocalProcess::GetHttpUrl() const { return MakeUrl(GetHttpAddress(), uses_tls); }

std::string LocalProcess::GetRpcAddress() const { return fmt::format("127.0.0.1:{}", rpc_port); }

const LocalProcess* ClusterLayout::FindProcess(std::string_view name) const {
  const auto process = std::ranges::find(processes, name, &LocalProcess::name);
  return process == processes.end() ? nullptr : &*process;
}

std::vector<std::string> ClusterLayout::ListInitialNodes() const {
  std::vector<std::string> nodes;
  for (const LocalProcess& process : processes) {
    if (process.role == ProcessRole::kNode && nodes.size() < kReplicasPerShard * shard_count) {
      nodes.push_back(process.name + ":" + process.rack);
    }
  }
  return nodes;
}

std::vector<std::string> ClusterLayout::ListCoordinatorAddresses() const {
  std::vector<std::string> addresses;
  for (const LocalProcess& process : processes) {
    if (process.role == ProcessRole::kCoordinator) addresses.push_back(process.GetRpcAddress());
  }
  return addresses;
}

StatusOr<ClusterLayout> PlanLayout(const ClusterShape& shape, ClusterId cluster_id) {
  ClusterLayout layout{.cluster_id = cluster_id,
                       .shard_count = shape.shard_count.value_or(0),
                       .rack_count = shape.rack_count.value_or(kDefaultRackCount),
                       .spare_node_count = shape.spare_node_count.value_or(0),
                       .base_port = shape.base_port.value_or(kDefaultBasePort),
                       .is_secure = shape.is_secure};
  if (layout.shard_count == 0 || layout.rack_count == 0 || layout.base_port == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a new cluster needs --shards, and --shards, --racks and --base-port must be "
                     "at least 1");
  }
  const uint64_t node_count = kReplicasPerShard * layout.shard_count + layout.spare_node_count;
  const uint64_t port_count = kPortsPerProcess * (node_count + 2 * kCoordinatorCount);
  if (port_count > kMaxPortCount) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} nodes need {} ports, and a local cluster has at most {}", node_count,
                     port_count, kMaxPortCount);
  }
  if (layout.base_port + port_count - 1 > kMaxPort) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--base-port {} is too high: the cluster needs {} ports, and the last is {}",
                     layout.base_port, port_count, kMaxPort);
  }
  AddProcesses(layout, ProcessRole::kNode, node_count);
  AddProcesses(layout, ProcessRole::kCoordinator, kCoordinatorCount);
  AddProcesses(layout, ProcessRole::kEtcd, kCoordinatorCount);
  return layout;
}

std::string GetEtcdName(std::string_view coordinator_name) {
  constexpr std::string_view kPrefix = "coordinator-";
  if (coordinator_name.starts_with(kPrefix)) coordinator_name.remove_prefix(kPrefix.size());
  return fmt::format("etcd-{}", coordinator_name);
}

StatusOr<std::vector<LocalProcess>> PlanCoordinatorHost(const ClusterLayout& layout,
                                                        const std::string& old_name,
                                                        const std::string& new_name) {
  const LocalProcess* coordinator = layout.FindProcess(new_name);
  const LocalProcess* member = layout.FindProcess(GetEtcdName(new_name));
  if (coordinator != nullptr && coordinator->role == ProcessRole::kCoordinator &&
      member != nullptr) {
    return std::vector{*coordinator, *member};
  }
  const LocalProcess* old_coordinator = layout.FindProcess(old_name);
  if (old_coordinator == nullptr || old_coordinator->role != ProcessRole::kCoordinator) {
    return MakeError(StatusCode::kNotFound,
                     "the cluster has no coordinator named {:?}; see `waybill local list`",
                     old_name);
  }
  // The name becomes a directory name.
  const auto is_allowed = [](char byte) { return std::isalnum(uint8_t(byte)) != 0 || byte == '-'; };
  if (coordinator != nullptr || member != nullptr || !std::ranges::all_of(new_name, is_allowed)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{:?} and {:?} must be unused names of letters, digits and hyphens", new_name,
                     GetEtcdName(new_name));
  }
  ASSIGN_OR_RETURN(const uint16_t port, FindUnusedPorts(layout, 2));
  std::vector<LocalProcess> host = {*old_coordinator,
                                    {.role = ProcessRole::kEtcd, .uses_tls = layout.is_secure}};
  for (size_t index = 0; index < host.size(); ++index) {
    host[index].name = index == 0 ? new_name : GetEtcdName(new_name);
    host[index].rack = old_coordinator->rack;
    host[index].http_port = port + index * kPortsPerProcess;
    host[index].rpc_port = host[index].http_port + 1;
  }
  return host;
}

StatusOr<LocalProcess> PlanNode(const ClusterLayout& layout, const std::string& rack) {
  const auto is_printable = [](char byte) { return std::isgraph(uint8_t(byte)) != 0; };
  if (rack.size() > kMaxProcessTextSize || !std::ranges::all_of(rack, is_printable)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--rack must have at most {} printable ASCII characters, without spaces",
                     kMaxProcessTextSize);
  }
  ASSIGN_OR_RETURN(const uint16_t port, FindUnusedPorts(layout, 1));
  // A forgotten node stays in the layout, so its name is not used again.
  size_t index = 0;
  while (layout.FindProcess(fmt::format("node-{}", index)) != nullptr) ++index;
  return LocalProcess{.name = fmt::format("node-{}", index),
                      .rack = rack,
                      .http_port = port,
                      .rpc_port = uint16_t(port + 1),
                      .uses_tls = layout.is_secure};
}

std::string SelectEmptiestRack(const ClusterLayout& layout, std::span<const LocalProcess> nodes) {
  const auto count_nodes = [&](uint64_t rack_index) {
    return std::ranges::count(nodes, FormatRackName(rack_index), &LocalProcess::rack);
  };
  uint64_t best_index = 0;
  for (uint64_t index = 1; index < layout.rack_count; ++index) {
    if (count_nodes(index) < count_nodes(best_index)) best_index = index;
  }
  return FormatRackName(best_index);
}

Status CheckShapeMatches(const ClusterLayout& layout, const ClusterShape& shape) {
  if (shape.is_secure && !layout.is_secure) {
    return absl::InvalidArgumentError(
        "--secure contradicts the existing cluster, which was created without it");
  }
  RETURN_IF_ERROR(CheckFlagMatches("--shards", shape.shard_count, layout.shard_count));
  RETURN_IF_ERROR(CheckFlagMatches("--racks", shape.rack_count, layout.rack_count));
  RETURN_IF_ERROR(CheckFlagMatches("--base-port", shape.base_port, layout.base_port));
  return CheckFlagMatches("--spare-nodes", shape.spare_node_count, layout.spare_node_count);
}

std::string EncodeLayout(const ClusterLayout& layout) {
  nlohmann::json document = layout;
  document["format_version"] = kLayoutFormatVersion;
  return document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

StatusOr<ClusterLayout> DecodeLayout(std::string_view text) {
  try {
    const auto document = nlohmann::json::parse(text);
    const int format_version = document.at("format_version");
    if (format_version != kLayoutFormatVersion) {
      return MakeError(StatusCode::kUnimplemented,
                       "format_version is {}, and this binary supports only {}", format_version,
                       kLayoutFormatVersion);
    }
    return document.get<ClusterLayout>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "{}", error.what());
  }
}

Status CheckPortsAreFree(std::span<const LocalProcess> processes) {
  for (const LocalProcess& process : processes) {
    if (process.role != ProcessRole::kCoordinator) {
      RETURN_IF_ERROR(CheckPortIsFree(process, process.http_port));
    }
    RETURN_IF_ERROR(CheckPortIsFree(process, process.rpc_port));
  }
  return OkStatus();
}

}  // namespace waybill
