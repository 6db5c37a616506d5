#include "health/cluster_health.h"

#include <algorithm>
#include <array>

#include "manifest/quorum.h"
#include "manifest/topology.h"

namespace waybill {
namespace {

// A replica's first report follows a split or merge by one heartbeat. Until then, the report of its
// predecessor on the same node describes it.
const proto::ReplicaReport& FindReport(const proto::NodeStatus& node, const proto::Shard& shard) {
  auto report = std::ranges::find(node.reports(), shard.id(), &proto::ReplicaReport::shard_id);
  if (report == node.reports().end()) {
    report = std::ranges::find_first_of(node.reports(), shard.predecessor_ids(), {},
                                        &proto::ReplicaReport::shard_id);
  }
  return report == node.reports().end() ? proto::ReplicaReport::default_instance() : *report;
}

// The log index at which the replica's node started or the replica became active, if that is later.
uint64_t GetJoinIndex(const ReplicaHealth& replica) {
  return std::max<uint64_t>(replica.node->process->incarnation(),
                            replica.assignment->state_version());
}

// A promoted replica's seeding ends with a short catch-up, which is no failure.
HealthState GetJoiningState(const ReplicaHealth& replica, bool has_current_topology) {
  const bool is_promoted = has_current_topology && replica.assignment->state_version() >
                                                       replica.node->process->incarnation();
  return is_promoted ? HealthState::kSeeding : HealthState::kCatchingUp;
}

HealthState ComputeReplicaState(const ReplicaHealth& replica, bool has_current_topology) {
  const NodeHealth& node = *replica.node;
  if (node.state != HealthState::kUp) return node.state;
  if (!node.GetDiskFailure().empty()) return HealthState::kDiskFailed;
  if (replica.assignment->state() == proto::REPLICA_STATE_SEEDING) return HealthState::kSeeding;
  if (!IsActive(*replica.assignment)) return HealthState::kLeaving;
  if (replica.report->is_caught_up()) return HealthState::kReady;
  return GetJoiningState(replica, has_current_topology);
}

}  // namespace

std::string_view GetStateName(HealthState state) {
  constexpr std::array kNames = {"up",          "unknown",     "down",        "halted",
                                 "unreachable", "no_quorum",   "disk_failed", "seeding",
                                 "leaving",     "catching_up", "ready"};
  static_assert(kNames.size() == size_t(HealthState::kReady) + 1);
  return kNames.at(size_t(state));
}

HealthState GetMemberState(const proto::EtcdMemberStatus& member) {
  if (member.is_unknown()) return HealthState::kUnknown;
  if (member.lacks_quorum()) return HealthState::kNoQuorum;
  return member.is_up() ? HealthState::kUp : HealthState::kDown;
}

const std::string& GetMemberName(const proto::EtcdMemberStatus& member) {
  return member.name().empty() ? member.endpoint() : member.name();
}

bool AreMembersConnected(const proto::EtcdMemberStatus& first,
                         const proto::EtcdMemberStatus& second) {
  return std::ranges::count(first.disconnected_endpoints(), second.endpoint()) == 0 &&
         std::ranges::count(second.disconnected_endpoints(), first.endpoint()) == 0;
}

ClusterHealth::ClusterHealth(const proto::ClusterStatusResponse& status) : status_(status) {
  const proto::Topology& topology = status.topology();
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_NODE) nodes_[process.id()].process = &process;
  }
  for (const proto::NodeStatus& node : status.nodes()) {
    nodes_.at(node.node_id()).status = &node;
    if (node.is_up() && node.has_health()) links_.AddReport(node.node_id(), node.health());
  }
  for (auto& [id, node] : nodes_) node.state = ComputeNodeState(node);
  for (const proto::Process& process : topology.processes()) {
    if (process.role() != proto::ROLE_COORDINATOR) continue;
    coordinators_.push_back(AssessCoordinator(process));
  }
  for (const proto::Shard& shard : topology.shards()) {
    for (const auto& replica : shard.replicas()) ++nodes_.at(replica.node_id()).replica_count;
    shards_.push_back(AssessShard(shard));
  }
}

bool ClusterHealth::CanAppend() const {
  return status_.freeze_reason().empty() && status_.coordinator_error().empty();
}

bool ClusterHealth::HasConnectedQuorum(std::span<const ReplicaHealth> replicas) const {
  return std::ranges::any_of(replicas, [&](const ReplicaHealth& writer) {
    const auto is_holder = [&](const ReplicaHealth& replica) {
      return replica.CanHoldNewParts() &&
             (&replica == &writer ||
              links_.GetMutualState(*writer.node->process, *replica.node->process) ==
                  LinkState::kUp);
    };
    return writer.CanHoldNewParts() && HasWriteQuorum(std::ranges::count_if(replicas, is_holder));
  });
}

HealthState ClusterHealth::ComputeNodeState(const NodeHealth& node) const {
  if (!node.status->is_up()) {
    return node.status->halt_reason().empty() ? HealthState::kDown : HealthState::kHalted;
  }
  return links_.FindUnreachableError(*node.process).empty() ? HealthState::kUp
                                                            : HealthState::kUnreachable;
}

CoordinatorHealth ClusterHealth::AssessCoordinator(const proto::Process& process) const {
  CoordinatorHealth coordinator{.process = &process};
  for (const proto::CoordinatorStatus& status : status_.coordinators()) {
    if (status.coordinator_id() == process.id()) coordinator.status = &status;
  }
  if (!CanAppend() || coordinator.status->is_unknown()) return coordinator;
  if (std::ranges::count(status_.down_coordinator_ids(), process.id()) > 0) {
    coordinator.state = HealthState::kDown;
  } else if (!links_.FindUnreachableError(process).empty()) {
    coordinator.state = HealthState::kUnreachable;
  } else if (std::ranges::any_of(status_.nodes(), [&](const proto::NodeStatus& node) {
               return node.is_up() && links_.GetState(node.node_id(), process) == LinkState::kUp;
             })) {
    coordinator.state = HealthState::kUp;
  }
  return coordinator;
}

ShardHealth ClusterHealth::AssessShard(const proto::Shard& shard) const {
  ShardHealth health{.message = &shard};
  for (const proto::ReplicaAssignment& assignment : shard.replicas()) {
    const NodeHealth& node = nodes_.at(assignment.node_id());
    ReplicaHealth replica{&assignment, &node, &FindReport(*node.status, shard)};
    replica.state = ComputeReplicaState(replica, status_.coordinator_error().empty());
    health.replicas.push_back(replica);
  }
  // A replica is not ready until it has confirmed its links with the ready ones that joined
  // earlier.
  std::vector<ReplicaHealth*> replicas;
  replicas.reserve(health.replicas.size());
  for (ReplicaHealth& replica : health.replicas) replicas.push_back(&replica);
  std::ranges::sort(replicas, {}, [](const ReplicaHealth* replica) {
    return std::pair(GetJoinIndex(*replica), replica->node->process->incarnation());
  });
  for (size_t index = 0; index < replicas.size(); ++index) {
    ReplicaHealth& replica = *replicas[index];
    const auto is_unconfirmed = [&](const ReplicaHealth* peer) {
      return peer->state == HealthState::kReady &&
             links_.GetMutualState(*replica.node->process, *peer->node->process) ==
                 LinkState::kUnconfirmed;
    };
    if (replica.state == HealthState::kReady &&
        std::ranges::any_of(std::span(replicas).first(index), is_unconfirmed)) {
      replica.state = GetJoiningState(replica, status_.coordinator_error().empty());
    }
  }
  const bool has_stalled_merge = std::ranges::any_of(
      health.replicas, &proto::ReplicaReport::has_stalled_merge, &ReplicaHealth::report);
  health.is_blocked_by_merges =
      std::ranges::any_of(health.replicas, [&](const ReplicaHealth& replica) {
        return replica.report->is_merge_backlog_full() &&
               (has_stalled_merge || replica.report->unmergeable_part_count() > 0);
      });
  for (size_t index = 0; index < health.replicas.size(); ++index) {
    const ReplicaHealth& replica = health.replicas[index];
    if (replica.CanHoldNewParts() && !replica.report->write_error().empty()) {
      health.failing_writer_index = index;
    }
  }
  health.is_writable = CanAppend() && !health.is_blocked_by_merges &&
                       !health.failing_writer_index && shard.restoring_replica_ids().empty() &&
                       HasConnectedQuorum(health.replicas);
  return health;
}

}  // namespace waybill
