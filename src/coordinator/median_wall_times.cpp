#include "coordinator/median_wall_times.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace waybill {
namespace {

// Returns nothing unless times determine the median of all clocks to within a minute.
std::optional<int64_t> ComputeMedianWallTime(std::vector<int64_t> times, size_t majority_size) {
  if (times.size() < majority_size) return std::nullopt;
  std::ranges::sort(times);
  // The median of all nodes is within these bounds, whatever the absent clocks show.
  const int64_t lower_us = times[times.size() - majority_size];
  const int64_t upper_us = times[majority_size - 1];
  if (upper_us - lower_us > kMaxClockDifference / 1us) return std::nullopt;
  // Most clocks have reached it. An erasure up to a later time would cover future events.
  return lower_us;
}

}  // namespace

ClusterTime ComputeClusterTime(const NodeTracker& tracker, const Topology& topology,
                               const Clock& clock) {
  const TimePoint now = clock.GetTime();
  const int64_t own_time_us = clock.GetWallTimeUs();
  std::vector<int64_t> dated_times;
  size_t report_count = 0;
  size_t agreeing_count = 0;
  for (const proto::Process& process : topology.GetMessage().processes()) {
    if (process.role() != proto::ROLE_NODE || process.rpc_address().empty()) continue;
    const NodeTracker::Heartbeat* const heartbeat = tracker.FindRecentHeartbeat(process);
    if (heartbeat == nullptr || !heartbeat->wall_time_us) continue;
    const std::optional<int64_t> dated_time_us = heartbeat->GetDatedWallTimeUs(now);
    if (dated_time_us) dated_times.push_back(*dated_time_us);
    // An undated report may be old. It can withhold a provisional time, but never supplies a time.
    const int64_t time_us = dated_time_us.value_or(*heartbeat->wall_time_us);
    ++report_count;
    agreeing_count += std::abs(time_us - own_time_us) <= kMaxClockDifference / 1us;
  }
  if (const auto median_us =
          ComputeMedianWallTime(std::move(dated_times), tracker.GetMajoritySize(topology))) {
    return {.median_us = median_us};
  }
  // A majority of the reports would not do, because it may be a minority of all clocks.
  if (report_count > 0 && agreeing_count == report_count) return {.provisional_us = own_time_us};
  return {};
}

ClusterTime ClusterTimeSource::GetTime(const Topology& topology, uint64_t clock_id) {
  const TimePoint now = clock_.GetTime();
  if (median_us_ && now < time_ + kTickInterval && clock_id == clock_id_ &&
      topology.GetVersion() == topology_version_) {
    return {.median_us = *median_us_ + (now - time_) / 1us};
  }
  const ClusterTime time = ComputeClusterTime(tracker_, topology, clock_);
  median_us_ = time.median_us;
  time_ = now;
  clock_id_ = clock_id;
  topology_version_ = topology.GetVersion();
  return time;
}

}  // namespace waybill
