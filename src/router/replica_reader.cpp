#include "router/replica_reader.h"

#include <algorithm>

namespace waybill {

RecipientList ReplicaReader::OrderReplicas(const Topology& topology, const proto::Shard& shard,
                                           const ReadPolicy& policy) {
  RecipientList replicas;
  AppendReachableReplicas(topology, shard, proto::REPLICA_STATE_ACTIVE, 0, rpc_, replicas);
  if (policy.avoided_node_id != 0) {
    auto* const preferred_end = std::stable_partition(
        replicas.begin(), replicas.end(),
        [&](const Recipient& replica) { return replica.node_id != policy.avoided_node_id; });
    if (const size_t count = preferred_end - replicas.begin(); count > 0) {
      std::rotate(replicas.begin(), replicas.begin() + policy.affinity % count, preferred_end);
    }
    const TimePoint now = runtime_.clock.GetTime();
    std::erase_if(timeout_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
    // A costly query also times out on a healthy replica, so the latest timeout counts most.
    std::ranges::stable_sort(replicas.begin(), preferred_end, {}, [this](const Recipient& replica) {
      const auto found = timeout_expiry_times_.find(replica.node_id);
      return found == timeout_expiry_times_.end() ? TimePoint::min() : found->second;
    });
  } else if (!replicas.empty()) {
    // Rotating after the unreachable replicas are removed spreads their load evenly.
    std::ranges::rotate(replicas, replicas.begin() + runtime_.random() % replicas.size());
    auto* const local = std::ranges::find(replicas, local_node_id_, &Recipient::node_id);
    if (local != replicas.end()) std::swap(*local, replicas.front());
    MoveSlowReplicasLast(replicas);
  }
  if (!stall_expiry_times_.empty()) {
    const TimePoint now = runtime_.clock.GetTime();
    std::erase_if(stall_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
    std::stable_partition(replicas.begin(), replicas.end(), [this](const Recipient& replica) {
      return !stall_expiry_times_.contains(replica.node_id);
    });
  }
  AppendReachableReplicas(topology, shard, proto::REPLICA_STATE_LEAVING, 0, rpc_, replicas);
  return replicas;
}

void ReplicaReader::MoveSlowReplicasLast(RecipientList& replicas) {
  const auto get_latency = [this](const Recipient& replica) { return GetMeanLatency(replica); };
  const Duration lowest_latency = get_latency(std::ranges::min(replicas, {}, get_latency));
  std::stable_partition(replicas.begin(), replicas.end(), [&](const Recipient& replica) {
    return !IsClearlySlower(get_latency(replica), lowest_latency);
  });
}

Duration ReplicaReader::GetMeanLatency(const Recipient& replica) {
  return latencies_[replica.node_id].GetMean(runtime_.clock.GetTime()).value_or(Duration());
}

Duration ReplicaReader::GetHedgeDelay(const Recipient& alternative) {
  return std::max(latencies_[alternative.node_id].GetUpperBound(runtime_.clock.GetTime()),
                  GetMeanLatency(alternative) + kHedgeDelay);
}

void ReplicaReader::AddHedgeCredit() {
  hedge_credit_ = std::min(hedge_credit_ + 1, kMaxHedgeBurst * kReadsPerHedge);
}

bool ReplicaReader::TakeHedgeCredit() {
  if (hedge_credit_ < kReadsPerHedge) return false;
  hedge_credit_ -= kReadsPerHedge;
  return true;
}

}  // namespace waybill
