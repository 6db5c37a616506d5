#include "router/zone_verifier.h"

#include <algorithm>
#include <ranges>

#include "common/log.h"

namespace waybill {
namespace {

constexpr Duration kZoneVoteTimeout = 2s;
constexpr Duration kZoneVoteRetryDelay = 250ms;

}  // namespace

bool ZoneVerifier::Zone::HasPendingVote() const {
  return std::ranges::any_of(votes | std::views::values, &Vote::is_pending);
}

Task<Status> ZoneVerifier::CheckLocalTimes(absl::TimeZone time_zone, const TimeCover& times) {
  const Zone& zone = RefreshZone(time_zone);
  while (true) {
    Status status = CheckUndisputed(zone.name, zone.disputed_times, times);
    if (status.ok() || !zone.HasPendingVote()) co_return status;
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
  for (const proto::Process& process : topology_->GetMessage().processes()) {
    if (process.role() != proto::ROLE_COORDINATOR) continue;
    coordinators[{process.id(), process.incarnation()}] = &process;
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
