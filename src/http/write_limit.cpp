#include "http/write_limit.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace waybill {
namespace {

constexpr Duration kMinTargetLatency = 100ms;
constexpr Duration kMaxTargetLatency = 750ms;
constexpr Duration kBaseInterval = 2s;

Duration ComputeTarget(Duration base_latency) {
  return std::clamp(2 * base_latency, kMinTargetLatency, kMaxTargetLatency);
}

}  // namespace

Duration WriteLimit::GetTargetLatency() const {
  return ComputeTarget(std::min(min_latency_, previous_min_latency_));
}

Duration WriteLimit::GetOutlierLatency() const {
  return 4 * std::max(GetTargetLatency(), last_latency_);
}

// The queue drains within one target latency, and a second one leaves time for the measurement.
bool WriteLimit::ShouldMeasureBase(int64_t wall_time_us) const {
  const Duration target = GetTargetLatency();
  return ComputeTarget(min_latency_) > target &&
         wall_time_us * 1us % kBaseInterval + 2 * target >= kBaseInterval;
}

void WriteLimit::RecordLatency(Duration latency, bool has_waiters, int64_t wall_time_us) {
  const int64_t interval_index = wall_time_us / (kBaseInterval / 1us);
  if (std::exchange(interval_index_, interval_index) != interval_index) {
    previous_min_latency_ = std::exchange(min_latency_, latency);
  }
  min_latency_ = std::min(min_latency_, latency);
  is_delayed_ = std::min(latency, std::exchange(last_latency_, latency)) > GetTargetLatency();

  const bool is_late = latency > GetTargetLatency();
  if (!is_late && !has_waiters) {
    congestion_start_us_.reset();
  } else if (!congestion_start_us_) {
    congestion_start_us_ = wall_time_us;
  }
  // Commits grow with their queue, so a failover's or a restart's delay ends sooner without a lower
  // limit. See journal/peak-season.md.
  is_transient_ = is_late && latency < kMaxTargetLatency / 2 &&
                  std::abs(wall_time_us - *congestion_start_us_) < kBaseInterval / 1us;
}

void WriteLimit::UpdateByteCount(size_t batch_bytes, size_t in_flight_bytes) {
  if (is_transient_) return;
  const Duration target = GetTargetLatency();
  // A limit that is not in use has no effect, so a lasting delay lowers the bytes in flight.
  const size_t max_bytes =
      is_delayed_ ? in_flight_bytes : std::max(kInitialBytes, 2 * in_flight_bytes);
  // The second term adds a quarter of a batch in each round trip, which equalizes the gateways.
  const double gain = std::max(-0.5, (target - last_latency_) / (1.0 * target) +
                                         0.25 * double(batch_bytes) / double(in_flight_bytes));
  const double byte_count = double(std::min(byte_count_, max_bytes)) + gain * double(batch_bytes);
  byte_count_ = size_t(std::max(byte_count, double{kMinBytes}));
}

}  // namespace waybill
