#include "http/live_write_priority.h"

#include <algorithm>

#include "common/knob.h"
#include "runtime/loop_admission.h"

namespace waybill {
namespace {

constexpr Duration kLatencyLifetime = 2s;
// A request that waits for one pause is not refused.
constexpr Duration kMaxPause = LoopAdmission::kMaxDelay * 9 / 10;
constexpr Duration kNormalLatency = 40ms;
// Below the latency at which the write limit makes live batches wait.
constexpr Duration kCongestedLatency = 150ms;
// A batch waits for the slowest of many threads at each of its hops, so for this many mean delays.
constexpr int kDelayFactor = 200;
// Backfills have their longest pause before lookups have any.
constexpr Duration kLookupThreshold = 40ms;

}  // namespace

void LiveWritePriority::EndBatch(TimePoint start_time) {
  start_times_.erase(start_times_.find(start_time));
  last_latency_ = clock_.GetTime() - start_time;
  expiry_time_ = clock_.GetTime() + kLatencyLifetime;
}

Duration LiveWritePriority::GetLatency() const {
  const TimePoint now = clock_.GetTime();
  return std::max(now < expiry_time_ ? last_latency_ : Duration(),
                  start_times_.empty() ? Duration() : now - *start_times_.begin());
}

// A slow disk, link or shard is no reason to pause lookups.
Duration LiveWritePriority::EstimateCpuDelay() const {
  if (!clock_.IsCpuContended()) return {};
  return std::min(GetLatency() - kNormalLatency, kDelayFactor * clock_.GetExcessRunQueueDelay());
}

// A backfill loads every shard, so the machine that lacks CPU time may be another.
Duration LiveWritePriority::GetBackfillPause() const {
  const Duration pause = std::max(16 * EstimateCpuDelay(), 4 * (GetLatency() - kCongestedLatency));
  return std::clamp(pause, Duration(), kMaxPause);
}

Duration LiveWritePriority::GetLookupPause() const {
  return std::clamp(int(KNOB(G, 4)) * std::min(GetLatency() - int(KNOB(L, 80)) * 1ms, kDelayFactor * clock_.GetExcessRunQueueDelay() - int(KNOB(X, 1)) * kLookupThreshold), Duration(), kMaxPause);
}

}  // namespace waybill
