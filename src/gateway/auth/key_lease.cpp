#include "gateway/auth/key_lease.h"

#include <algorithm>

namespace waybill {

void KeyLease::SetVoters(const Topology& topology) {
  std::map<NodeId, TimePoint> answer_times;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      const auto previous = answer_times_.find(replica.node_id());
      answer_times[replica.node_id()] =
          previous != answer_times_.end() ? previous->second : TimePoint::min();
    }
  }
  answer_times_ = std::move(answer_times);
}

std::vector<NodeId> KeyLease::ListVoterIds() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(answer_times_.size());
  for (const auto& [node_id, time] : answer_times_) node_ids.push_back(node_id);
  return node_ids;
}

void KeyLease::RecordAnswer(NodeId node_id, TimePoint send_time) {
  const auto voter = answer_times_.find(node_id);
  if (voter == answer_times_.end()) return;
  voter->second = std::max(voter->second, send_time);
  std::vector<TimePoint> times;
  times.reserve(answer_times_.size());
  for (const auto& [id, time] : answer_times_) times.push_back(time);
  const auto oldest_of_majority = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, oldest_of_majority, std::greater());
  majority_time_ = *oldest_of_majority;
}

Status KeyLease::CheckIsValid(TimePoint coordinator_time, TimePoint now) const {
  const TimePoint min_time = now - kKeyLeaseDuration;
  if (std::max(coordinator_time, majority_time_) >= min_time) return OkStatus();
  const auto answer_count = std::ranges::count_if(
      answer_times_, [min_time](const auto& entry) { return entry.second >= min_time; });
  return MakeError(StatusCode::kUnavailable,
                   "in the last {} s no current coordinator has answered this node, and only {} of "
                   "the {} nodes with a replica have; use another node, or start or reconnect the "
                   "coordinators or most nodes",
                   kKeyLeaseDuration / std::chrono::seconds(1), answer_count, answer_times_.size());
}

}  // namespace waybill
