// Derives the ability to commit from a cluster status. Every health check is based on it.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "health/links.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// Of a node, a coordinator, an etcd member or a replica.
enum class HealthState : uint8_t {
  kUp,
  kUnknown,
  kDown,
  kHalted,
  kUnreachable,
  kNoQuorum,  // Only of an etcd member.
  // Only of a replica, which is never kUp or kUnknown.
  kDiskFailed,
  kSeeding,
  kLeaving,
  kCatchingUp,
  kReady,
};

// Its name in the API.
std::string_view GetStateName(HealthState state);
HealthState GetMemberState(const proto::EtcdMemberStatus& member);
// Its endpoint, if the name is unknown.
const std::string& GetMemberName(const proto::EtcdMemberStatus& member);
bool AreMembersConnected(const proto::EtcdMemberStatus& first,
                         const proto::EtcdMemberStatus& second);

struct NodeHealth {
  // Null unless it is up and slow.
  const proto::SlownessReport* FindSlowness() const {
    const proto::HealthReport& report = status->health();
    return state == HealthState::kUp && report.has_slowness() ? &report.slowness() : nullptr;
  }

  // It is in order, but has no room for new parts.
  bool LacksResources() const {
    return status->disk().is_full() || status->health().is_out_of_resources();
  }
  // Empty unless its disk has failed.
  std::string_view GetDiskFailure() const {
    const proto::HealthReport& report = status->health();
    return report.is_out_of_resources() ? std::string_view() : report.disk_error();
  }

  const proto::Process* process = nullptr;
  const proto::NodeStatus* status = &proto::NodeStatus::default_instance();
  HealthState state = HealthState::kDown;
  size_t replica_count = 0;
};

struct CoordinatorHealth {
  // Null unless its host is slow.
  const proto::SlownessReport* FindSlowness() const {
    return status->has_slowness() ? &status->slowness() : nullptr;
  }

  const proto::Process* process = nullptr;
  const proto::CoordinatorStatus* status = &proto::CoordinatorStatus::default_instance();
  HealthState state = HealthState::kUnknown;
};

struct ReplicaHealth {
  const std::string& GetNodeName() const { return node->process->name(); }
  bool CanHoldNewParts() const { return state == HealthState::kReady && !node->LacksResources(); }

  const proto::ReplicaAssignment* assignment = nullptr;
  const NodeHealth* node = nullptr;
  const proto::ReplicaReport* report = nullptr;  // Never null.
  HealthState state = HealthState::kDown;
};

struct ShardHealth {
  const proto::Shard* message = nullptr;
  std::vector<ReplicaHealth> replicas;
  // The merge backlog is full because merges fail or stall. Overload alone fills it only briefly.
  bool is_blocked_by_merges = false;
  // The replica that should commit, if its writes fail and no other takes over.
  std::optional<size_t> failing_writer_index;
  bool is_writable = false;
};

// Refers to status, which must outlive it.
class ClusterHealth {
 public:
  explicit ClusterHealth(const proto::ClusterStatusResponse& status);
  ClusterHealth(const ClusterHealth&) = delete;
  ClusterHealth& operator=(const ClusterHealth&) = delete;

  const proto::ClusterStatusResponse& GetStatus() const { return status_; }
  const LinkTable& GetLinks() const { return links_; }
  const absl::btree_map<NodeId, NodeHealth>& GetNodes() const { return nodes_; }
  const std::vector<CoordinatorHealth>& GetCoordinators() const { return coordinators_; }
  const std::vector<ShardHealth>& GetShards() const { return shards_; }

  // Whether a coordinator has confirmed the status with an append to the log.
  bool CanAppend() const;
  // Whether enough of replicas can sync a new part, and reach each other.
  bool HasConnectedQuorum(std::span<const ReplicaHealth> replicas) const;

 private:
  HealthState ComputeNodeState(const NodeHealth& node) const;
  CoordinatorHealth AssessCoordinator(const proto::Process& process) const;
  ShardHealth AssessShard(const proto::Shard& shard) const;

  const proto::ClusterStatusResponse& status_;
  LinkTable links_;
  absl::btree_map<NodeId, NodeHealth> nodes_;
  std::vector<CoordinatorHealth> coordinators_;
  std::vector<ShardHealth> shards_;
};

}  // namespace waybill
