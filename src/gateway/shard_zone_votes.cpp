#include "gateway/shard_zone_votes.h"

#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

constexpr ClusterVersion kFirstNodeVotingRelease = 3;

}  // namespace

Task<StatusOr<std::vector<HashRange>>> ShardZoneVotes::ListUnconfirmedRanges(
    const TimeCover& times) {
  while (true) {
    const SharedTopology topology = topology_;
    std::vector<HashRange> ranges;
    bool should_wait = false;
    bool is_outvoted = false;
    const NodeTally tally = TallyNodes(*topology, times);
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
        ++(IsAgreeing(vote, times) ? agreeing_count : disagreeing_count);
      }
      // Abstentions must not stop writes during an upgrade, nor give both sides a majority.
      if (abstaining_count > 0 && !tally.is_disputed) {
        has_awaited_vote = tally.has_awaited_vote;
        if (!has_awaited_vote && tally.has_upgraded_majority) agreeing_count += abstaining_count;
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

bool ShardZoneVotes::IsAgreeing(const Vote& vote, const TimeCover& times) const {
  return vote.disputed_times && CheckUndisputed(zone_name_, *vote.disputed_times, times).ok();
}

ShardZoneVotes::NodeTally ShardZoneVotes::TallyNodes(const Topology& topology,
                                                     const TimeCover& times) {
  NodeTally tally;
  int margin = 0;
  std::optional<NodeId> lowest_id;
  for (const proto::Process& node : topology.GetMessage().processes()) {
    if (node.role() != proto::ROLE_NODE) continue;
    const Vote& vote = RefreshVote(node);
    const bool is_agreeing = IsAgreeing(vote, times);
    tally.has_awaited_vote |= vote.IsAwaited();
    tally.is_disputed |= vote.disputed_times && !is_agreeing;
    if (node.max_cluster_version() < kFirstNodeVotingRelease) continue;
    margin += is_agreeing ? 1 : -1;  // A node that has not answered may disagree.
    lowest_id = std::min(lowest_id.value_or(node.id()), node.id());
  }
  // The lowest id breaks a tie, so that exactly one of two halves continues.
  tally.has_upgraded_majority =
      margin > 0 || (margin == 0 && lowest_id && IsAgreeing(votes_.at(*lowest_id), times));
  return tally;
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
