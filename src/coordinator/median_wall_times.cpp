#include "coordinator/median_wall_times.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace waybill {
namespace {

// Well below the five minutes that latest looks ahead.
constexpr Duration kMaxClockDifference = 1min;

}  // namespace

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

std::optional<int64_t> ComputeMedianWallTime(std::vector<int64_t> times, size_t node_count,
                                             int64_t own_time_us) {
  const size_t majority_size = node_count / 2 + 1;
  if (times.size() < majority_size) return std::nullopt;
  std::ranges::sort(times);
  // The median of all nodes is within these bounds, whatever the absent clocks show. The
  // coordinator cannot choose between distant ones, since it may share the host of a wrong clock.
  const int64_t lower_us = times[times.size() - majority_size];
  const int64_t upper_us = times[majority_size - 1];
  if (upper_us - lower_us > kMaxClockDifference / 1us) return std::nullopt;
  return std::clamp(own_time_us, times[(times.size() - 1) / 2], times[times.size() / 2]);
}

bool AreClocksConsistent(const std::vector<int64_t>& times, int64_t own_time_us) {
  return !times.empty() && std::ranges::all_of(times, [own_time_us](int64_t time_us) {
    return std::abs(time_us - own_time_us) <= kMaxClockDifference / 1us;
  });
}

}  // namespace waybill
