#include "router/replica_reader.h"

#include <algorithm>

#include "manifest/lookup_slices.h"

namespace waybill {
namespace {

// A node answers probes before it has started or caught up, and is busiest then.
constexpr Duration kReturnPenalty = 2s;

}  // namespace

StatusOr<const ReplicaReader::ShardReplicas*> ReplicaReader::FindShard(
    const SharedTopology& topology, HashRange hash_range) {
  if (shards_topology_ != topology) {
    shards_topology_ = topology;
    shards_.clear();
    for (const proto::Shard& shard : topology->GetMessage().shards()) {
      shards_.push_back({shard.id(), FromProto(shard.hash_range()),
                         ListReplicas(*topology, shard, proto::REPLICA_STATE_ACTIVE),
                         ListReplicas(*topology, shard, proto::REPLICA_STATE_LEAVING)});
    }
  }
  const ShardReplicas& shard = shards_[topology->GetShardIndex(hash_range.first)];
  if (hash_range.last <= shard.hash_range.last) return &shard;
  return FindShardForRange(*topology, hash_range).status();
}

// Each replica then caches only its slice. A shipment that is read all the time is in every cache,
// and could overload one replica.
NodeId ReplicaReader::SelectPreferredNode(const ShardReplicas& shard, HashRange hash_range) {
  if (std::ranges::count(shard.active, local_node_id_, &Recipient::node_id) > 0) {
    return local_node_id_;
  }
  const uint64_t hash = hash_range.first;
  if (hash != hash_range.last) return 0;
  const auto tag = uint32_t(hash / recent_hashes_.size());
  if (std::exchange(recent_hashes_[hash % recent_hashes_.size()], tag) == tag) return 0;
  return shard.active[FindLookupSlice(shard.hash_range, shard.active.size(), hash)].node_id;
}

RecipientList ReplicaReader::OrderReplicas(const ShardReplicas& shard, HashRange hash_range,
                                           const ReadPolicy& policy, TimePoint now) {
  RecipientList replicas;
  const auto append_reachable = [&](const RecipientList& candidates) {
    for (const Recipient& replica : candidates) {
      if (rpc_.IsReachable(replica.address)) {
        replicas.push_back(replica);
      } else {
        TimePoint& expiry_time =
            stall_expiry_times_.try_emplace(replica.node_id, now).first->second;
        expiry_time = std::max(expiry_time, now + kReturnPenalty);
      }
    }
  };
  append_reachable(shard.active);
  if (policy.avoided_node_id != 0) {
    auto* const preferred_end = std::stable_partition(
        replicas.begin(), replicas.end(),
        [&](const Recipient& replica) { return replica.node_id != policy.avoided_node_id; });
    if (const size_t count = preferred_end - replicas.begin(); count > 0) {
      std::rotate(replicas.begin(), replicas.begin() + policy.affinity % count, preferred_end);
    }
    std::erase_if(timeout_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
    // A costly query also times out on a healthy replica, so the latest timeout counts most.
    std::ranges::stable_sort(replicas.begin(), preferred_end, {}, [this](const Recipient& replica) {
      const auto found = timeout_expiry_times_.find(replica.node_id);
      return found == timeout_expiry_times_.end() ? TimePoint::min() : found->second;
    });
  } else if (!replicas.empty()) {
    // Rotating after the unreachable replicas are removed spreads their load evenly.
    std::ranges::rotate(replicas, replicas.begin() + runtime_.random() % replicas.size());
    auto* const preferred =
        std::ranges::find(replicas, SelectPreferredNode(shard, hash_range), &Recipient::node_id);
    if (preferred != replicas.end()) std::swap(*preferred, replicas.front());
    MoveSlowReplicasLast(replicas, now);
  }
  const auto is_timely = [&](const Recipient& replica) {
    const auto entry = stall_expiry_times_.find(replica.node_id);
    if (entry == stall_expiry_times_.end()) return true;
    if (now < entry->second) return false;
    stall_expiry_times_.erase(entry);
    return true;
  };
  if (!std::ranges::all_of(replicas, is_timely)) {
    std::stable_partition(replicas.begin(), replicas.end(), is_timely);
  }
  append_reachable(shard.leaving);
  return replicas;
}

void ReplicaReader::MoveSlowReplicasLast(RecipientList& replicas, TimePoint now) {
  Range<Duration::rep> latencies = Range<Duration::rep>::MakeEmpty();
  for (const Recipient& replica : replicas) latencies.Include(GetMeanLatency(replica, now).count());
  const Duration lowest_latency(latencies.first);
  // std::stable_partition allocates.
  if (!IsClearlySlower(Duration(latencies.last), lowest_latency)) return;
  std::stable_partition(replicas.begin(), replicas.end(), [&](const Recipient& replica) {
    return !IsClearlySlower(GetMeanLatency(replica, now), lowest_latency);
  });
}

void ReplicaReader::RecordLatency(NodeId node_id, const ReadPolicy& policy, TimePoint start_time,
                                  bool is_answered) {
  const TimePoint now = runtime_.clock.GetTime();
  if (policy.should_hedge) {
    LatencyEstimate& latency = latencies_[node_id];
    is_answered ? latency.AddSample(start_time, now) : latency.AddLowerBound(start_time, now);
  }
  if (policy.avoided_node_id != 0 && !is_answered &&
      now - start_time > policy.call_timeout * 3 / 4) {
    timeout_expiry_times_[node_id] = now + kTimeoutPenalty;
  }
}

Duration ReplicaReader::GetMeanLatency(const Recipient& replica, TimePoint now) {
  return latencies_[replica.node_id].GetMean(now).value_or(Duration());
}

Duration ReplicaReader::GetHedgeDelay(const Recipient& alternative, TimePoint now) {
  const Duration upper_bound = latencies_[alternative.node_id].GetUpperBound(now);
  return std::max(upper_bound, GetMeanLatency(alternative, now) + kHedgeDelay);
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
