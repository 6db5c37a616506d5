#include "http/live_write_priority.h"

#include <algorithm>

#include "runtime/loop_admission.h"

namespace waybill {
namespace {

constexpr Duration kLatencyLifetime = 2s;
// Several times the interval between the batches of a light producer.
constexpr Duration kFailureLifetime = 10s;
constexpr Duration kBaseInterval = 1min;
// Below the time for which a request may wait and hold its ticket.
constexpr Duration kMaxPause = LoopAdmission::kMaxDelay * 9 / 10;
// Below the latency at which the write limit makes live batches wait.
constexpr Duration kBackfillThreshold = 150ms;
// Backfills have their longest pause by then. At a lower one, lookups lose more than writes gain.
constexpr Duration kLookupThreshold = 300ms;
constexpr Duration kToleratedRunQueueDelay = 400us;
// A batch waits for the slowest of many threads at each of its hops, so for this many mean delays.
constexpr int kDelayFactor = 200;

}  // namespace

void LiveWritePriority::EndBatch(TimePoint start_time, std::optional<TimePoint> confirmation_time) {
  start_times_.erase(start_times_.find(start_time));
  const TimePoint now = clock_.GetTime();
  if (now - confirmation_time.value_or(start_time) > kBackfillThreshold) {
    failure_expiry_time_ = now + kFailureLifetime;
  }
  if (!confirmation_time) return;
  const Duration latency = *confirmation_time - start_time;
  last_live_batch_ = {latency, now + kLatencyLifetime};
  if (now >= base_interval_end_time_) {
    previous_min_latency_ = base_interval_end_time_ ? min_latency_ : latency;
    min_latency_ = latency;
    base_interval_end_time_ = now + kBaseInterval;
  }
  min_latency_ = std::min(min_latency_, latency);
}

void LiveWritePriority::RecordBackfill(Duration latency) {
  last_backfill_ = {latency, clock_.GetTime() + kLatencyLifetime};
}

Duration LiveWritePriority::GetLatency() const {
  const TimePoint now = clock_.GetTime();
  const bool has_age = !start_times_.empty() && now >= failure_expiry_time_;
  return std::max(now < last_live_batch_.expiry_time ? last_live_batch_.latency : Duration(),
                  has_age ? now - *start_times_.begin() : Duration());
}

// The machine that lacks CPU time may be another. But a pause cannot lower the base latency, and a
// fast backfill does not use what the live batches wait for.
Duration LiveWritePriority::GetBackfillPause() const {
  Duration latency = GetLatency();
  if (clock_.GetTime() < last_backfill_.expiry_time) {
    latency = std::min(latency, last_backfill_.latency);
  }
  const Duration threshold = std::max(kBackfillThreshold, GetBaseLatency() * 3 / 2);
  return std::clamp(4 * (latency - threshold), Duration(), kMaxPause);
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
