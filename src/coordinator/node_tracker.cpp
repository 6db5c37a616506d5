#include "coordinator/node_tracker.h"

#include <algorithm>
#include <functional>

#include "manifest/quorum.h"
#include "rpc/liveness.h"

namespace waybill {
namespace {

// Every running node reports to a new appender within this time.
constexpr Duration kHeartbeatGracePeriod = 750ms;
constexpr Duration kHeartbeatCheckInterval = 20ms;

void FillShardStatus(const proto::Shard& shard, const ShardMetadata& state,
                     proto::ShardStatus* status) {
  status->set_shard_id(shard.id());
  status->set_part_count(state.GetManifest().GetEntries().size());
  status->set_row_count(state.GetTotals().row_count);
  status->set_byte_count(state.GetTotals().byte_count);
  const NodeId creator_id = state.GetManifest().GetHead().GetCreator();
  status->set_writer_node_id(creator_id != 0 ? creator_id : shard.replicas(0).node_id());
}

}  // namespace

std::optional<int64_t> NodeTracker::Heartbeat::GetDatedWallTimeUs(TimePoint now) const {
  return now <= wall_clock_time + kHeartbeatTimeout ? wall_clock.GetTimeUs(now) : std::nullopt;
}

proto::CoordinatorTime NodeTracker::GetCoordinatorTime() const {
  proto::CoordinatorTime time;
  time.set_clock_id(clock_id_);
  time.set_time_us(clock_.GetTime().time_since_epoch() / 1us);
  return time;
}

std::optional<TimePoint> NodeTracker::FindSendTime(const proto::SyncRequest& request) const {
  // Release 3 does not date its heartbeats.
  if (request.heartbeat_sequence() == 0) return clock_.GetTime();
  if (request.min_send_time().clock_id() != clock_id_) return std::nullopt;
  return TimePoint(request.min_send_time().time_us() * 1us);
}

void NodeTracker::DetectStoppedClock(const proto::SyncRequest& request) {
  const bool is_from_future = FindSendTime(request) > clock_.GetTime() + kMaxClockDifference;
  if (!step_detector_.ConsumeStep() && !is_from_future) return;
  clock_id_ += 2;
  for (auto& [node_id, heartbeat] : heartbeats_) heartbeat.wall_clock = {};
}

void NodeTracker::RecordRegistration(const proto::Process& process,
                                     const proto::RegisterRequest& request) {
  Heartbeat& heartbeat = heartbeats_[process.id()];
  if (heartbeat.incarnation == process.incarnation()) return;
  heartbeat = {.incarnation = process.incarnation(), .time = clock_.GetTime()};
  if (request.has_wall_time_us()) heartbeat.wall_time_us = request.wall_time_us();
  halt_reasons_.erase(process.id());
}

void NodeTracker::RecordHeartbeat(const proto::Process& process,
                                  const proto::SyncRequest& request) {
  DetectStoppedClock(request);
  Heartbeat& heartbeat = heartbeats_[process.id()];
  if (heartbeat.incarnation != process.incarnation()) {
    heartbeat = {.incarnation = process.incarnation()};
  }
  // A coordinator that resumes from a pause forwards the heartbeats that waited in its sockets.
  if (request.heartbeat_sequence() < heartbeat.sequence) return;
  heartbeat.sequence = request.heartbeat_sequence();
  heartbeat.time = clock_.GetTime();
  heartbeat.reports = request.reports();
  heartbeat.disk = request.disk();
  heartbeat.health = request.has_health() ? std::optional(request.health()) : std::nullopt;
  heartbeat.sent_request_count = request.sent_request_count();
  heartbeat.topology_version = request.topology_version();
  heartbeat.stored_keys_version =
      request.has_stored_keys_version()
          ? std::min(request.stored_keys_version(), request.topology_version())
          : request.topology_version();
  heartbeat.wall_time_us =
      request.has_wall_time_us() ? std::optional(request.wall_time_us()) : std::nullopt;
  const std::optional<TimePoint> send_time = FindSendTime(request);
  if (heartbeat.wall_time_us && send_time &&
      heartbeat.wall_clock.AddSample(*heartbeat.wall_time_us, *send_time, heartbeat.time)) {
    heartbeat.wall_clock_time = heartbeat.time;
  }
  heartbeat.stored_retention_revision = request.has_stored_retention_revision()
                                            ? std::optional(request.stored_retention_revision())
                                            : std::nullopt;
  // The refused process was not the one that has this name.
  halt_reasons_.erase(process.id());
}

void NodeTracker::RecordCheckedHeartbeat(const proto::SyncRequest& request, LogIndex log_index) {
  const auto is_complete = [](const proto::ReplicaReport& report) {
    return report.is_caught_up() && report.unavailable_parts().empty();
  };
  if (!request.reports().empty() && std::ranges::all_of(request.reports(), is_complete)) {
    caught_up_indexes_[request.sender().node_id()] = log_index;
  }
}

void NodeTracker::SetHaltReason(const proto::Process& process, std::string reason) {
  halt_reasons_[process.id()] = {process.incarnation(), std::move(reason)};
}

const NodeTracker::Heartbeat* NodeTracker::FindRecentHeartbeat(
    const proto::Process& process) const {
  const auto found = heartbeats_.find(process.id());
  if (found == heartbeats_.end() || found->second.incarnation != process.incarnation() ||
      clock_.GetTime() > found->second.time + kHeartbeatTimeout) {
    return nullptr;
  }
  return &found->second;
}

bool NodeTracker::HasHeartbeatTimeoutElapsed(TimePoint run_start_time) const {
  return clock_.GetTime() > run_start_time + kHeartbeatTimeout;
}

bool NodeTracker::IsKnownDown(const proto::Process& process, TimePoint run_start_time) const {
  return FindRecentHeartbeat(process) == nullptr && HasHeartbeatTimeoutElapsed(run_start_time);
}

bool NodeTracker::AreAllNodesUp(const Topology& topology) const {
  return std::ranges::all_of(topology.GetMessage().processes(), [&](const proto::Process& process) {
    return process.role() != proto::ROLE_NODE || process.incarnation() == 0 ||
           FindRecentHeartbeat(process) != nullptr;
  });
}

Task<> NodeTracker::WaitForHeartbeats(const ClusterState& state, TimePoint run_start_time) const {
  while (clock_.GetTime() < run_start_time + kHeartbeatGracePeriod &&
         !AreAllNodesUp(*state.GetTopology())) {
    co_await SleepFor(clock_, kHeartbeatCheckInterval);
  }
}

std::vector<std::string> NodeTracker::ListOutdatedNodes(
    const Topology& topology, LogIndex version, LogIndex Heartbeat::* reported_version) const {
  std::vector<std::string> names;
  for (const proto::Process& process : topology.GetMessage().processes()) {
    if (process.role() != proto::ROLE_NODE || process.rpc_address().empty()) continue;
    const Heartbeat* const heartbeat = FindRecentHeartbeat(process);
    if ((heartbeat != nullptr ? heartbeat->*reported_version : 0) < version) {
      names.push_back(process.name());
    }
  }
  return names;
}

size_t NodeTracker::GetMajoritySize(const Topology& topology) const {
  const proto::Topology& message = topology.GetMessage();
  const auto is_counted = [&](const proto::Process& process) {
    const auto is_hosted = [&](const proto::Shard& shard) {
      return FindAssignment(shard, process.id()) != nullptr;
    };
    return process.role() == proto::ROLE_NODE &&
           (std::ranges::count(message.drained_node_ids(), process.id()) == 0 ||
            FindRecentHeartbeat(process) != nullptr ||
            std::ranges::any_of(message.shards(), is_hosted));
  };
  return std::ranges::count_if(message.processes(), is_counted) / 2 + 1;
}

StatusOr<int64_t> NodeTracker::EstimateWallTimeUs(const Topology& topology) const {
  std::vector<int64_t> times;
  for (const proto::Process& process : topology.GetMessage().processes()) {
    const Heartbeat* heartbeat = FindRecentHeartbeat(process);
    if (process.role() != proto::ROLE_NODE || heartbeat == nullptr) continue;
    if (const auto time_us = heartbeat->GetDatedWallTimeUs(clock_.GetTime())) {
      times.push_back(*time_us);
    }
  }
  const size_t majority_size = GetMajoritySize(topology);
  if (times.size() < majority_size) {
    return MakeError(StatusCode::kResourceExhausted,
                     "the current time needs the clocks of {} nodes, and {} have reported; start "
                     "the nodes that are down, or forget them",
                     majority_size, times.size());
  }
  std::ranges::sort(times, std::greater());
  return std::max<int64_t>(std::min(times[majority_size - 1], clock_.GetWallTimeUs()), 0);
}

Status NodeTracker::CheckRetentionIsStored(const Topology& topology) const {
  const proto::Topology& message = topology.GetMessage();
  const auto has_stored = [&](const proto::Process& process) {
    const Heartbeat* const heartbeat = FindRecentHeartbeat(process);
    return process.role() == proto::ROLE_NODE && heartbeat != nullptr &&
           heartbeat->stored_retention_revision >= message.retention().revision();
  };
  const auto has_quorum = [&](const proto::Shard& shard) {
    return HasWriteQuorum(std::ranges::count_if(shard.replicas(), [&](const auto& replica) {
      return IsActive(replica) && has_stored(*topology.FindProcess(replica.node_id()));
    }));
  };
  const size_t node_count = std::ranges::count_if(message.processes(), has_stored);
  const size_t majority_size = GetMajoritySize(topology);
  if (node_count >= majority_size && std::ranges::any_of(message.shards(), has_quorum)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kResourceExhausted,
                   "the change is in effect, but a loss of etcd's data could undo it: it needs {} "
                   "nodes, among them two replicas of one shard, and {} have stored it; start the "
                   "nodes that are down, free the full disks, and repeat the request",
                   majority_size, node_count);
}

proto::ClusterStatusResponse NodeTracker::MakeStatus(const ClusterState& state,
                                                     TimePoint run_start_time) const {
  const proto::Topology& topology = state.GetTopology()->GetMessage();
  proto::ClusterStatusResponse response;
  *response.mutable_topology() = topology;
  response.set_log_index(state.GetIndex());
  response.set_cutoff_us(state.FindLowestCutoff());
  for (const proto::Process& process : topology.processes()) {
    if (process.role() != proto::ROLE_NODE) continue;
    proto::NodeStatus& node = *response.add_nodes();
    node.set_node_id(process.id());
    if (const Heartbeat* heartbeat = FindRecentHeartbeat(process)) {
      node.set_is_up(true);
      node.set_sent_request_count(heartbeat->sent_request_count);
      node.set_topology_version(heartbeat->topology_version);
      *node.mutable_reports() = heartbeat->reports;
      *node.mutable_disk() = heartbeat->disk;
      if (heartbeat->health) *node.mutable_health() = *heartbeat->health;
    } else {
      const auto last = heartbeats_.find(process.id());
      const TimePoint time = last == heartbeats_.end() ? run_start_time : last->second.time;
      node.set_down_duration_ms((clock_.GetTime() - std::max(time, run_start_time)) / 1ms);
    }
    const auto reason = halt_reasons_.find(process.id());
    if (reason != halt_reasons_.end() && reason->second.incarnation == process.incarnation()) {
      node.set_halt_reason(reason->second.text);
    }
  }
  for (const proto::Shard& shard : topology.shards()) {
    FillShardStatus(shard, *state.FindShard(shard.id()), response.add_shards());
  }
  return response;
}

}  // namespace waybill
