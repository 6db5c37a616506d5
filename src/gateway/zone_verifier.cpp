#include "gateway/zone_verifier.h"

#include <algorithm>
#include <ranges>

#include "common/log.h"

namespace waybill {
namespace {

constexpr ClusterVersion kFirstVotingRelease = 2;
constexpr int kVotingShardCount = 3;

bool CanCoordinatorsVote(const Topology& topology) {
  return std::ranges::none_of(topology.GetMessage().processes(), [](const proto::Process& process) {
    return process.role() == proto::ROLE_COORDINATOR &&
           process.max_cluster_version() < kFirstVotingRelease;
  });
}

// The coordinators, unless one is of release 1 and cannot vote. Then the nodes of the first shards
// decide the offsets of time buckets, and ShardZoneVotes checks local times.
std::vector<const proto::Process*> ListVoters(const Topology& topology) {
  std::vector<const proto::Process*> voters;
  for (const proto::Process& process : topology.GetMessage().processes()) {
    if (process.role() == proto::ROLE_COORDINATOR) voters.push_back(&process);
  }
  const auto& shards = topology.GetMessage().shards();
  if (CanCoordinatorsVote(topology) || shards.empty()) return voters;
  voters.clear();
  for (int index = 0; index < std::min(shards.size(), kVotingShardCount); ++index) {
    for (const proto::ReplicaAssignment& replica : shards[index].replicas()) {
      voters.push_back(topology.FindProcess(replica.node_id()));
    }
  }
  return voters;
}

}  // namespace

bool ZoneVerifier::Zone::HasPendingVote() const {
  return std::ranges::any_of(votes | std::views::values, &Vote::is_pending);
}

Task<Status> ZoneVerifier::CheckLocalTimes(absl::TimeZone time_zone, const TimeCover& times) {
  co_return (co_await ListUnconfirmedRanges(time_zone, times)).status();
}

Task<StatusOr<std::vector<HashRange>>> ZoneVerifier::ListUnconfirmedRanges(absl::TimeZone time_zone,
                                                                           const TimeCover& times) {
  const Zone& zone = RefreshZone(time_zone);
  if (time_zone != absl::UTCTimeZone() && !CanCoordinatorsVote(*topology_)) {
    ShardZoneVotes& votes =
        shard_votes_
            .try_emplace(zone.name, runtime_, rpc_, topology_, zone.name, zone.local_offsets)
            .first->second;
    co_return co_await votes.ListUnconfirmedRanges(times);
  }
  while (true) {
    Status status = CheckUndisputed(zone.name, zone.disputed_times, times);
    if (status.ok()) co_return std::vector<HashRange>();
    if (!zone.HasPendingVote()) co_return status;
    co_await vote_finished_.Wait();
  }
}

Task<proto::ZoneOffsets> ZoneVerifier::FetchClusterOffsets(absl::TimeZone time_zone) {
  co_return (co_await WaitForVotes(time_zone))->cluster_offsets;
}

Task<std::vector<TimeRange>> ZoneVerifier::FetchDisputedTimes(absl::TimeZone time_zone) {
  co_return (co_await WaitForVotes(time_zone))->disputed_times;
}

Task<const ZoneVerifier::Zone*> ZoneVerifier::WaitForVotes(absl::TimeZone time_zone) {
  const Zone& zone = RefreshZone(time_zone);
  while (!zone.disputed_times.empty() && zone.HasPendingVote()) co_await vote_finished_.Wait();
  co_return &zone;
}

const ZoneVerifier::Zone& ZoneVerifier::RefreshZone(absl::TimeZone time_zone) {
  const auto [entry, is_new] = zones_.try_emplace(time_zone.name());
  Zone& zone = entry->second;
  if (is_new) zone = {.name = entry->first, .local_offsets = ListZoneOffsets(time_zone)};
  if (time_zone == absl::UTCTimeZone()) {  // It does not come from tzdata.
    zone.cluster_offsets = zone.local_offsets;
    zone.disputed_times.clear();
  } else {
    RequestMissingVotes(zone);
  }
  return zone;
}

void ZoneVerifier::RequestMissingVotes(Zone& zone) {
  std::map<Incarnation, const proto::Process*> coordinators;
  for (const proto::Process* const voter : ListVoters(*topology_)) {
    coordinators[{voter->id(), voter->incarnation()}] = voter;
  }
  if (!std::ranges::equal(coordinators | std::views::keys, zone.votes | std::views::keys)) {
    std::erase_if(zone.votes, [&](const auto& vote) { return !coordinators.contains(vote.first); });
    for (const Incarnation& incarnation : coordinators | std::views::keys)
      zone.votes.try_emplace(incarnation);
    CountVotes(zone);
  }
  for (const auto& [incarnation, vote] : zone.votes) {
    if (vote.offsets || vote.is_pending || runtime_.clock.GetTime() < vote.retry_time) continue;
    tasks_.Spawn(FetchVote(zone, *coordinators[incarnation]));
  }
}

Task<> ZoneVerifier::FetchVote(Zone& zone, proto::Process coordinator) {
  const Incarnation incarnation(coordinator.id(), coordinator.incarnation());
  zone.votes.at(incarnation).is_pending = true;
  proto::ZoneOffsetsRequest request;
  request.set_time_zone(zone.name);
  StatusOr<proto::ZoneOffsets> offsets = co_await rpc_.Call(
      kZoneOffsetsMethod, {coordinator.rpc_address()}, request, kZoneVoteTimeout);
  // A process of an older release cannot compare, which must not stop writes during an upgrade.
  if (absl::IsUnimplemented(offsets.status())) offsets = zone.local_offsets;
  vote_finished_.NotifyAll();
  const auto vote = zone.votes.find(incarnation);
  if (vote == zone.votes.end()) co_return;
  vote->second = {.retry_time = runtime_.clock.GetTime() + kZoneVoteRetryDelay};
  if (!offsets.ok()) co_return;
  if (!ListDisputedTimes(zone.local_offsets, *offsets).empty()) {
    LogWarning("a coordinator has other tzdata than this node",
               {{"coordinator", coordinator.name()}, {"timezone", zone.name}});
  }
  vote->second.offsets = *std::move(offsets);
  CountVotes(zone);
}

void ZoneVerifier::CountVotes(Zone& zone) {
  std::vector<const proto::ZoneOffsets*> tables;
  for (const Vote& vote : zone.votes | std::views::values) {
    if (vote.offsets) tables.push_back(&*vote.offsets);
  }
  zone.cluster_offsets = FindCommonOffsets(tables, zone.votes.size() / 2 + 1);
  zone.disputed_times = ListDisputedTimes(zone.local_offsets, zone.cluster_offsets);
}

}  // namespace waybill
