#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <numeric>

namespace waybill {

// Counts durations in fixed buckets, so that the histograms of several processes can be summed.
// The bounds are part of the format of proto::TrafficCounts.
struct LatencyHistogram {
  static constexpr auto kUpperBounds = [] {
    using namespace std::chrono_literals;
    return std::to_array<std::chrono::nanoseconds>(
        {100us, 200us, 350us, 500us, 1ms,   2ms,   3500us, 5ms, 7500us, 10ms,
         15ms,  20ms,  30ms,  50ms,  100ms, 200ms, 500ms,  1s,  2500ms, 10s});
  }();

  void Record(std::chrono::nanoseconds duration) {
    ++bucket_counts[std::ranges::lower_bound(kUpperBounds, duration) - kUpperBounds.begin()];
    sum += duration;
  }
  uint64_t GetCount() const { return std::reduce(bucket_counts.begin(), bucket_counts.end()); }

  // Each counts the durations above the previous bound and up to its own. The last has no bound.
  std::array<uint64_t, kUpperBounds.size() + 1> bucket_counts{};
  // Nanoseconds in an integer would overflow after 292 years of summed waiting, which 10,000
  // concurrent requests reach in 11 days.
  std::chrono::duration<double> sum{};
};

}  // namespace waybill
