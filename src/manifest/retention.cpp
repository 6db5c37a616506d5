#include "manifest/retention.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr int64_t kAdvancesPerDuration = 1000;
constexpr Duration kMinAdvanceInterval = 2s;
constexpr Duration kMaxAdvanceInterval = 10min;
constexpr int64_t kMaxAdvancePercent = 110;
constexpr Duration kMaxCleanupDelay = 24h;

}  // namespace

Status CheckRetentionDuration(int64_t duration_us) {
  if (duration_us == 0 || (duration_us >= kMinRetentionUs && duration_us <= kMaxRetentionUs)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument, "duration_us is {}; expected 0, or {} to {}",
                   duration_us, kMinRetentionUs, kMaxRetentionUs);
}

void RaiseCutoff(int64_t cutoff_us, proto::Retention& retention) {
  if (cutoff_us > ReadCutoff(retention)) retention.set_cutoff_us(cutoff_us);
}

Duration ComputeAdvanceInterval(const proto::Retention& retention) {
  return std::clamp<Duration>(retention.duration_us() / kAdvancesPerDuration * 1us,
                              kMinAdvanceInterval, kMaxAdvanceInterval);
}

int64_t ComputeNextCutoff(const proto::Retention& retention, int64_t wall_time_us,
                          Duration elapsed_time, Duration held_time) {
  const int64_t cutoff_us = ReadCutoff(retention);
  if (retention.duration_us() == 0) return cutoff_us;
  // After a change to a longer duration the cutoff waits for months, which must not add up to one
  // large step.
  const Duration counted_time =
      std::min(elapsed_time, 2 * ComputeAdvanceInterval(retention) + held_time);
  const int64_t max_step_us = counted_time / 1us * kMaxAdvancePercent / 100;
  return std::clamp(wall_time_us - retention.duration_us(), cutoff_us, cutoff_us + max_step_us);
}

Duration ComputeCleanupDelay(const proto::Retention& retention) {
  return std::min<Duration>(retention.duration_us() * 1us, kMaxCleanupDelay);
}

}  // namespace waybill
