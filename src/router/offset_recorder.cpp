#include "router/offset_recorder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/hash.h"
#include "event/zone_loader.h"
#include "manifest/used_offsets.h"
#include "router/shifted_rows.h"

namespace waybill {
namespace {

constexpr Duration kWaitTimeout = 2s;
constexpr Duration kMaxCoalescingDelay = 50ms;
constexpr Duration kRefreshInterval = 20ms;
constexpr int64_t kMicrosecondsPerHour = kMicrosecondsPerDay / 24;
constexpr int64_t kMicrosecondsPerYear = 365 * kMicrosecondsPerDay;
constexpr int64_t kMaxOffsetChangeUs = 26 * kMicrosecondsPerHour;  // From -12:00 to +14:00.

// Widens times to whole periods, one of which starts at phase_us.
TimeRange RoundOutward(TimeRange times, int64_t period_us, int64_t phase_us = 0) {
  const auto round_down = [&](int64_t time_us) {
    return time_us - ((time_us - phase_us) % period_us + period_us) % period_us;
  };
  return {round_down(times.first), round_down(times.last) + period_us - 1};
}

// Wide ranges save log records, but a change of the rules refuses all of their times. So only the
// past, whose rules rarely change, is recorded by the year. Each zone's hours start at another
// moment, which spreads the requests of live feeds.
TimeRange WidenTimes(TimeRange times, const std::string& zone_name, int64_t now_us) {
  const auto phase_us = int64_t(HashShipmentId(zone_name) % kMicrosecondsPerHour);
  TimeRange widened = RoundOutward(times, kMicrosecondsPerHour, phase_us);
  const TimeRange past = {.last = (GetDay(now_us) - 1) * kMicrosecondsPerDay};
  if (past.Overlaps(times)) {
    widened.Include(RoundOutward(times, kMicrosecondsPerYear).Intersect(past));
  }
  return widened;
}

}  // namespace

const proto::UsedOffsets& OffsetRecorder::GetRecord() {
  const SharedTopology topology = topology_.GetTopology();
  if (topology->GetMessage().used_offsets().version() != record_.version()) {
    record_ = UnpackUsedOffsets(topology->GetMessage().used_offsets());
    for (const auto& period : record_.periods()) recorded_zone_names_.insert(period.time_zone());
  }
  return record_;
}

StatusOr<std::vector<TimeRange>> OffsetRecorder::ListLocalChanges(absl::TimeZone time_zone) {
  const proto::UsedOffsets& used = GetRecord();
  std::vector<TimeRange> changed_times;
  if (used.periods().empty()) return changed_times;
  std::set<std::string> names = recorded_zone_names_;
  names.insert(time_zone.name());
  if (!std::ranges::all_of(names, [&](const auto& name) { return zone_paths_.contains(name); })) {
    // A new name may come from a tzdata update that has turned an earlier one into a link.
    for (const auto& [name, path] : zone_paths_) names.insert(name);
    ASSIGN_OR_RETURN(zone_paths_, ResolveZonePaths(names));
  }
  const std::string& zone_path = zone_paths_.at(time_zone.name());
  for (const auto& [name, path] : zone_paths_) {
    if (path != zone_path) continue;
    std::ranges::copy(ListChangedTimes(used, name, verifier_.GetLocalOffsets(time_zone)),
                      std::back_inserter(changed_times));
  }
  return changed_times;
}

Task<std::vector<TimeRange>> OffsetRecorder::FetchChangedTimes(absl::TimeZone time_zone) {
  // RecordTimes reports a failure, if the batch has a local time.
  auto changed_times = ListLocalChanges(time_zone).value_or(std::vector<TimeRange>());
  if (changed_times.empty()) co_return changed_times;
  for (const TimeRange disputed : co_await verifier_.FetchDisputedTimes(time_zone)) {
    std::erase_if(changed_times, [&](TimeRange changed) { return changed.Overlaps(disputed); });
  }
  co_return changed_times;
}

std::vector<TimeRange> OffsetRecorder::ListUnrecordedTimes() {
  std::vector<TimeRange> times;
  if (!topology_.GetTopology()->HasFeature(kUnrecordedTimesFeature)) return times;
  for (const auto& period : GetRecord().periods()) {
    if (period.time_zone() == kUnrecordedZoneName) times.push_back(FromProto(period.times()));
  }
  return times;
}

Task<StatusOr<TimeCover>> OffsetRecorder::FindUnrecordedChanges(absl::TimeZone time_zone,
                                                                std::string_view rows,
                                                                const TimeCover& local_times) {
  std::vector<TimeRange> unrecorded_times = ListUnrecordedTimes();
  std::erase_if(unrecorded_times, [&](TimeRange times) {
    return !local_times.Overlaps(
        {times.first - kMaxOffsetChangeUs, times.last + kMaxOffsetChangeUs});
  });
  if (time_zone == absl::UTCTimeZone() || unrecorded_times.empty()) co_return TimeCover();
  co_return co_await FindShiftedRows(
      reader_, topology_.GetTopology(),
      {time_zone, verifier_.GetLocalOffsets(time_zone), std::move(unrecorded_times), rows});
}

Task<Status> OffsetRecorder::RecordTimes(absl::TimeZone time_zone, const TimeCover& times,
                                         std::span<const TimeRange> refused_times) {
  if (time_zone == absl::UTCTimeZone()) co_return OkStatus();
  const std::string name = time_zone.name();
  const proto::ZoneOffsets& local_offsets = verifier_.GetLocalOffsets(time_zone);
  proto::UsedOffsets required;
  for (const TimeRange range : times.GetRanges()) {
    AppendUsedOffsets(name, local_offsets, range, required);
  }
  const auto is_recorded = [&] { return ContainsUsedOffsets(GetRecord(), required); };
  // The batches of a live feed need the same addition. Those with other times must not queue.
  co_await extension_ended_.WaitUntil(clock_, clock_.GetTime() + kMaxCoalescingDelay, [&] {
    return !pending_zone_names_.contains(name) || is_recorded();
  });
  if (!is_recorded()) CO_RETURN_IF_ERROR(co_await ExtendRecord(time_zone, times, required));
  CO_ASSIGN_OR_RETURN(const auto changed_times, ListLocalChanges(time_zone));
  for (const TimeRange changed : changed_times) {
    if (!times.Overlaps(changed) || std::ranges::count(refused_times, changed) > 0) continue;
    co_return MakeError(StatusCode::kUnavailable,
                        "local times of timezone {} were stored with other tzdata than this node's",
                        name);
  }
  co_return OkStatus();
}

Task<Status> OffsetRecorder::ExtendRecord(absl::TimeZone time_zone, const TimeCover& times,
                                          const proto::UsedOffsets& required) {
  CO_RETURN_IF_ERROR(topology_.GetIsolationError());
  const std::string name = time_zone.name();
  const auto pending_entry = pending_zone_names_.insert(name);
  const absl::Cleanup end_extension = [&] {
    pending_zone_names_.erase(pending_entry);
    extension_ended_.NotifyAll();
  };
  // The wider ranges may reach times for which this node's rules are not the cluster's.
  const proto::ZoneOffsets cluster_offsets = co_await verifier_.FetchClusterOffsets(time_zone);
  const int64_t now_us = coordinators_.GetClusterClock().GetWallTimeUs();
  proto::AddUsedOffsetsRequest request;
  request.mutable_change()->set_current_time_us(now_us);
  proto::UsedOffsets& added = *request.mutable_change()->mutable_added();
  for (const TimeRange range : times.GetRanges()) {
    AppendUsedOffsets(name, cluster_offsets, WidenTimes(range, name, now_us), added);
  }
  MergeUsedOffsets(required, added);
  const auto response = co_await coordinators_.Call(kAddUsedOffsetsMethod, std::move(request));
  if (!response.ok()) {
    const bool is_full = absl::IsInvalidArgument(response.status());
    co_return MakeError(is_full ? StatusCode::kInvalidArgument : StatusCode::kUnavailable,
                        "cannot record the offsets of timezone {}: {}", name, response.status());
  }
  const TimePoint deadline = clock_.GetTime() + kWaitTimeout;
  while (topology_.GetTopology()->GetVersion() < response->topology_version()) {
    if (clock_.GetTime() >= deadline) {
      co_return MakeError(StatusCode::kUnavailable, "this node lacks topology version {}",
                          response->topology_version());
    }
    const SharedTopology topology = topology_.GetTopology();
    topology_.RequestRefresh(*topology);
    co_await topology_.WaitForChange(*topology, clock_.GetTime() + kRefreshInterval);
  }
  co_return OkStatus();
}

}  // namespace waybill
