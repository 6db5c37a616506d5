#include "gateway/shard_zone_votes.h"

#include "manifest/proto_conversion.h"

namespace waybill {

Task<StatusOr<std::vector<HashRange>>> ShardZoneVotes::ListUnconfirmedRanges(
    const TimeCover& times) {
  const auto is_agreeing = [&](const Vote& vote) {
    return vote.disputed_times && CheckUndisputed(zone_name_, *vote.disputed_times, times).ok();
  };
  while (true) {
    const SharedTopology topology = topology_;
    std::vector<HashRange> ranges;
    bool should_wait = false;
    bool is_outvoted = false;
    bool is_disputed = false;
    bool is_any_vote_awaited = false;
    for (const proto::Shard& shard : topology->GetMessage().shards()) {
      for (const proto::ReplicaAssignment& replica : shard.replicas()) {
        const Vote& vote = RefreshVote(*topology->FindProcess(replica.node_id()));
        is_any_vote_awaited |= vote.IsAwaited();
        is_disputed |= vote.disputed_times && !is_agreeing(vote);
      }
    }
    for (const proto::Shard& shard : topology->GetMessage().shards()) {
      int voter_count = 0;
      int agreeing_count = 0;
      int disagreeing_count = 0;
      int abstaining_count = 0;
      bool has_awaited_vote = false;
      for (const proto::ReplicaAssignment& replica : shard.replicas()) {
        if (replica.state() != proto::REPLICA_STATE_ACTIVE) continue;
        ++voter_count;
        const Vote& vote = votes_.at(replica.node_id());
        has_awaited_vote |= vote.IsAwaited();
        abstaining_count += vote.is_abstention;
        if (!vote.disputed_times) continue;
        ++(is_agreeing(vote) ? agreeing_count : disagreeing_count);
      }
      // Abstentions must not stop writes during an upgrade, nor give both sides a majority.
      if (abstaining_count > 0 && !is_disputed) {
        has_awaited_vote = is_any_vote_awaited;
        if (!has_awaited_vote) agreeing_count += abstaining_count;
      }
      if (2 * agreeing_count > voter_count) continue;
      ranges.push_back(FromProto(shard.hash_range()));
      should_wait |= has_awaited_vote;
      is_outvoted |= 2 * disagreeing_count > voter_count;
    }
    if (should_wait && !is_outvoted) {
      co_await vote_finished_.Wait();
    } else if (is_outvoted || std::ssize(ranges) == topology->GetMessage().shards_size()) {
      co_return MakeUnconfirmedZoneError(zone_name_);
    } else {
      co_return ranges;
    }
  }
}

const ShardZoneVotes::Vote& ShardZoneVotes::RefreshVote(const proto::Process& node) {
  Vote& vote = votes_[node.id()];
  if (vote.incarnation != node.incarnation()) vote = {.incarnation = node.incarnation()};
  if (!vote.disputed_times && !vote.is_abstention && !vote.is_pending &&
      runtime_.clock.GetTime() >= vote.retry_time) {
    vote.is_pending = true;
    tasks_.Spawn(FetchVote(node));
  }
  return vote;
}

Task<> ShardZoneVotes::FetchVote(proto::Process node) {
  proto::ZoneOffsetsRequest request;
  request.set_time_zone(zone_name_);
  const StatusOr<proto::ZoneOffsets> offsets =
      co_await rpc_.Call(kZoneOffsetsMethod, {node.rpc_address()}, request, kZoneVoteTimeout);
  if (Vote& vote = votes_[node.id()]; vote.incarnation == node.incarnation()) {
    vote.is_pending = false;
    vote.was_called = true;
    vote.retry_time = runtime_.clock.GetTime() + kZoneVoteRetryDelay;
    if (offsets.ok()) vote.disputed_times = ListDisputedTimes(local_offsets_, *offsets);
    vote.is_abstention = absl::IsUnimplemented(offsets.status());
  }
  vote_finished_.NotifyAll();
}

Status MakeUnconfirmedZoneError(std::string_view zone_name) {
  return MakeError(StatusCode::kUnavailable,
                   "no majority of a shard's replicas confirms this node's rules for timezone {}; "
                   "use another node or times with an offset, start the replicas, or install the "
                   "same tzdata on every host and restart its processes",
                   zone_name);
}

}  // namespace waybill
