#include "http/live_write_priority.h"

#include <algorithm>

#include "common/knob.h"
#include "runtime/loop_admission.h"

namespace waybill {
namespace {

constexpr Duration kLatencyLifetime = 2s;
// A request that waits for one pause is not refused.
#define kMaxPause Duration(int(KNOB(MAX_PAUSE, 450)) * 1ms)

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

// A slow disk, link or shard is no reason to pause, so the wait for a CPU bounds the pause.
Duration LiveWritePriority::ComputePause(Duration tolerated_latency, int gain) const {
  const Duration pressure = std::min(GetLatency() - int(KNOB(SETPOINT, 40)) * 1ms, int(KNOB(CPU_GAIN, 200)) * clock_.GetExcessRunQueueDelay());
  return std::clamp(gain * (pressure - tolerated_latency), Duration(), kMaxPause);
}

Duration LiveWritePriority::GetBackfillPause() const { return ComputePause(0ms, int(KNOB(B_GAIN, 16))); }

Duration LiveWritePriority::GetLookupPause() const { return ComputePause(int(KNOB(STAGE, 40)) * 1ms, int(KNOB(GAIN, 4))); }

}  // namespace waybill
