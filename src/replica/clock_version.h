// A rollback of the whole cluster reuses log indexes, but not times. So a commit version is at
// least the writer's time, which orders the writes after a rollback behind the rows of the lost
// history. Within one history, the versions rise with any clock.
#pragma once

#include <cstdint>

#include "common/ids.h"
#include "common/version.h"

namespace waybill {

inline constexpr Feature kClockVersionFeature{"commit versions that follow the clock", 4};

// The version in epoch whose index is the number of milliseconds from 2026 to wall_time_us. A time
// before 2026, or over 26 years later, gives the first version.
constexpr uint64_t ComputeClockVersion(uint64_t epoch, int64_t wall_time_us) {
  constexpr int64_t kOriginMs = 1'767'225'600'000;
  // Leaves a quarter of the 40 bits that ImportOrderVersion keeps for the later commits.
  constexpr int64_t kMaxElapsedMs = int64_t{3} << 38;
  const int64_t elapsed_ms = wall_time_us / 1000 - kOriginMs;
  return GetFirstIndex(epoch) + (elapsed_ms < 0 || elapsed_ms > kMaxElapsedMs ? 0 : elapsed_ms);
}

}  // namespace waybill
