#include "replica/commit_schedule.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr Duration kSlowSyncDuration = 2ms;
// One stall must not change the schedule, so a sample counts as no more than this.
constexpr Duration kMaxSampleDuration = 5 * kSlowSyncDuration;
constexpr int kSmoothingSampleCount = 16;

}  // namespace

Duration CommitSchedule::GetInterval(size_t shard_count, int64_t wall_time_us) const {
  const Duration tick = options_.commit_tick;
  if (tick <= options_.group_interval || shard_count < options_.min_tick_shard_count ||
      mean_sync_duration_ < kSlowSyncDuration) {
    return options_.group_interval;
  }
  return tick - wall_time_us * 1us % tick;
}

void CommitSchedule::RecordSync(Duration duration) {
  mean_sync_duration_ +=
      (std::min(duration, kMaxSampleDuration) - mean_sync_duration_) / kSmoothingSampleCount;
}

}  // namespace waybill
