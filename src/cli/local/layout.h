// The processes of a local cluster, as recorded in its directory.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"

namespace waybill {

inline constexpr uint32_t kDefaultBasePort = 20000;
inline constexpr uint32_t kDefaultRackCount = 3;

enum class ProcessRole : uint8_t { kNode, kCoordinator, kEtcd };

std::string_view GetRoleName(ProcessRole role);

struct LocalProcess {
  std::string name;
  ProcessRole role = ProcessRole::kNode;
  std::string rack;
  uint16_t http_port = 0;  // For etcd, the client port. A coordinator does not use it.
  uint16_t rpc_port = 0;   // For etcd, the peer port.
  // The executable of the last start that named one. Empty: the executable of the current command.
  std::string binary_path;
  bool uses_tls = false;

  std::string GetHttpAddress() const;
  std::string GetHttpUrl() const;
  std::string GetRpcAddress() const;
};

// The flags of `local up` that are fixed once the cluster exists.
struct ClusterShape {
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> rack_count;
  std::optional<uint32_t> spare_node_count;
  std::optional<uint32_t> base_port;
  bool is_secure = false;  // false also matches an existing secured cluster.
};

struct ClusterLayout {
  ClusterId cluster_id = 0;
  uint32_t shard_count = 0;
  uint32_t rack_count = 0;
  uint32_t spare_node_count = 0;
  uint32_t base_port = 0;
  bool is_secure = false;
  bool is_initialized = false;
  std::vector<LocalProcess> processes;

  // Null if there is no such process.
  const LocalProcess* FindProcess(std::string_view name) const;
  // The nodes that receive replicas at the initialization, each as "NAME:RACK".
  std::vector<std::string> ListInitialNodes() const;
  std::vector<std::string> ListCoordinatorAddresses() const;
};

// Assigns names, racks and consecutive ports. The first node's HTTP port is the base port.
StatusOr<ClusterLayout> PlanLayout(const ClusterShape& shape, ClusterId cluster_id);

// Returns the name of the etcd member that shares a host with a coordinator.
std::string GetEtcdName(std::string_view coordinator_name);

// Returns the coordinator new_name and then its etcd member: those of layout, or else new ones with
// unused ports, in the rack of the coordinator old_name.
StatusOr<std::vector<LocalProcess>> PlanCoordinatorHost(const ClusterLayout& layout,
                                                        const std::string& old_name,
                                                        const std::string& new_name);

// Returns a node with the next name and unused ports.
StatusOr<LocalProcess> PlanNode(const ClusterLayout& layout, const std::string& rack);

// Returns the rack that has the fewest of nodes, among the racks that layout was created with.
std::string SelectEmptiestRack(const ClusterLayout& layout, std::span<const LocalProcess> nodes);

// Fails if a value that shape sets differs from the layout's.
Status CheckShapeMatches(const ClusterLayout& layout, const ClusterShape& shape);

std::string EncodeLayout(const ClusterLayout& layout);
StatusOr<ClusterLayout> DecodeLayout(std::string_view text);

// Fails if a port that one of processes listens on is in use.
Status CheckPortsAreFree(std::span<const LocalProcess> processes);

}  // namespace waybill
