#include "coordinator/median_wall_times.h"

#include <algorithm>
#include <vector>

namespace waybill {

std::optional<int64_t> ComputeMedianWallTime(const NodeTracker& tracker, const Topology& topology,
                                             const Clock& clock) {
  const TimePoint now = clock.GetTime();
  std::vector<int64_t> times;
  size_t node_count = 0;
  for (const proto::Process& process : topology.GetMessage().processes()) {
    if (process.role() != proto::ROLE_NODE || process.rpc_address().empty()) continue;
    ++node_count;
    const NodeTracker::Heartbeat* const heartbeat = tracker.FindRecentHeartbeat(process);
    if (heartbeat == nullptr || !heartbeat->wall_time_us) continue;
    times.push_back(*heartbeat->wall_time_us + (now - heartbeat->time) / 1us);
  }
  if (2 * times.size() <= node_count) return std::nullopt;
  std::ranges::sort(times);
  return std::clamp(clock.GetWallTimeUs(), times[(times.size() - 1) / 2], times[times.size() / 2]);
}

}  // namespace waybill
