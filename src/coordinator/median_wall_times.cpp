#include "coordinator/median_wall_times.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace waybill {
namespace {

// Well below the five minutes that latest looks ahead.
constexpr Duration kMaxClockDifference = 1min;

bool IsRegisteredNode(const proto::Process& process) {
  return process.role() == proto::ROLE_NODE && !process.rpc_address().empty();
}

std::vector<int64_t> ListReportedTimes(const NodeTracker& tracker, const Topology& topology,
                                       const Clock& clock) {
  const TimePoint now = clock.GetTime();
  std::vector<int64_t> times;
  for (const proto::Process& process : topology.GetMessage().processes()) {
    if (!IsRegisteredNode(process)) continue;
    const NodeTracker::Heartbeat* const heartbeat = tracker.FindRecentHeartbeat(process);
    if (heartbeat == nullptr || !heartbeat->wall_time_us) continue;
    times.push_back(*heartbeat->wall_time_us + (now - heartbeat->time) / 1us);
  }
  return times;
}

}  // namespace

std::optional<int64_t> ComputeMedianWallTime(const NodeTracker& tracker, const Topology& topology,
                                             const Clock& clock) {
  std::vector<int64_t> times = ListReportedTimes(tracker, topology, clock);
  const size_t node_count =
      std::ranges::count_if(topology.GetMessage().processes(), IsRegisteredNode);
  if (2 * times.size() <= node_count) return std::nullopt;
  std::ranges::sort(times);
  return std::clamp(clock.GetWallTimeUs(), times[(times.size() - 1) / 2], times[times.size() / 2]);
}

std::optional<int64_t> ComputeProvisionalWallTime(const NodeTracker& tracker,
                                                  const Topology& topology, const Clock& clock) {
  const std::vector<int64_t> times = ListReportedTimes(tracker, topology, clock);
  const int64_t own_time_us = clock.GetWallTimeUs();
  const size_t agreeing_count = std::ranges::count_if(times, [own_time_us](int64_t time_us) {
    return std::abs(time_us - own_time_us) <= kMaxClockDifference / 1us;
  });
  if (agreeing_count == 0 || 2 * agreeing_count < times.size()) return std::nullopt;
  return own_time_us;
}

}  // namespace waybill
