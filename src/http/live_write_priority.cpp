#include "http/live_write_priority.h"

#include <algorithm>

#include "runtime/loop_admission.h"

namespace waybill {
namespace {

constexpr Duration kLatencyLifetime = 2s;
// A request that waits for one pause is not refused.
constexpr Duration kMaxPause = LoopAdmission::kMaxDelay * 9 / 10;
// Below the latency at which the write limit makes live batches wait.
constexpr Duration kBackfillThreshold = 150ms;
// Backfills have their longest pause by then. At a lower one, lookups lose more than writes gain.
constexpr Duration kLookupThreshold = 300ms;
constexpr Duration kToleratedRunQueueDelay = 400us;
// A batch waits for the slowest of many threads at each of its hops, so for this many mean delays.
constexpr int kDelayFactor = 200;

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

// A backfill loads every shard, so the machine that lacks CPU time may be another.
Duration LiveWritePriority::GetBackfillPause() const {
  return std::clamp(4 * (GetLatency() - kBackfillThreshold), Duration(), kMaxPause);
}

// A slow disk, link or shard is no reason to pause, so the wait for a CPU bounds the pause.
Duration LiveWritePriority::GetLookupPause() const {
  const Duration cpu_delay =
      kDelayFactor * (clock_.GetExcessRunQueueDelay() - kToleratedRunQueueDelay);
  if (cpu_delay <= 0s) return {};
  return std::clamp(8 * std::min(GetLatency() - kLookupThreshold, cpu_delay), Duration(),
                    kMaxPause);
}

}  // namespace waybill
