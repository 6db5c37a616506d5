#include "http/write_limit.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr Duration kMinTargetLatency = 100ms;
constexpr Duration kMaxTargetLatency = 750ms;
constexpr Duration kBaseInterval = 2s;
// Below a standard batch. It leaves room for small ones beside a few that wait for a failed shard.
constexpr size_t kMinBytes = 128 * kKiB;

}  // namespace

Duration WriteLimit::ComputeTarget(Duration base_latency) const {
  const Duration scaled_target = kMinTargetLatency * kScaledBytes / byte_count_;
  return std::clamp(std::max(2 * base_latency, scaled_target), kMinTargetLatency,
                    kMaxTargetLatency);
}

void WriteLimit::RecordBatch(Duration latency, size_t cost, int64_t wall_time_us,
                             AdmissionQueue& queue) {
  const int64_t interval_index = wall_time_us * 1us / kBaseInterval;
  if (std::exchange(interval_index_, interval_index) != interval_index) {
    previous_min_ = std::exchange(min_latency_, latency);
  }
  min_latency_ = std::min(min_latency_, last_latency_ = latency);

  // If all batches fit, their delay is a failover's or a restart's, and a limit would only add to
  // it.
  const bool has_waiters = queue.GetWaiterCount() > 0;
  const Duration target = has_waiters ? GetTargetLatency() : kMaxTargetLatency;
  if (queue.GetCapacity() == byte_count_) {  // Otherwise the base is being measured.
    // Where few batches are in flight, one slow batch must not take the limit to their size.
    const size_t min_bytes = latency > target ? std::min(byte_count_, kScaledBytes) : 0;
    const size_t used_bytes = std::max({queue.GetUsedCapacity(), cost, min_bytes});
    const size_t max_bytes =
        latency > target ? used_bytes : std::max(kInitialBytes, 2 * used_bytes);
    const double gain = std::max(-0.5, 1 - latency / (1.0 * target)) * cost / used_bytes;
    byte_count_ = std::max(size_t(std::min(byte_count_, max_bytes) * (1 + gain)), kMinBytes);
  }
  // A standing queue would pass for the base latency. So before the base rises, all gateways send
  // one batch at a time, by the wall clock: for one round trip to drain, and one to measure.
  const bool should_measure = has_waiters && ComputeTarget(min_latency_) > target &&
                              wall_time_us * 1us % kBaseInterval + 2 * target >= kBaseInterval;
  queue.SetCapacity(should_measure ? kMinBytes : byte_count_);
}

}  // namespace waybill
