#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <mutex>

#include "cli/bench/bench.h"

namespace waybill {

// Counts latencies in buckets whose width is at most 1/64 of their value, from 1 us to 71 minutes.
class PercentileHistogram {
 public:
  void AddSample(Duration latency);
  void Merge(const PercentileHistogram& other);

  uint64_t GetSampleCount() const { return sample_count_; }
  double GetMaxMs() const { return double(max_us_) / 1000; }
  // Returns the upper bound of the percentile's bucket, so it never understates; 0 if empty.
  double GetPercentileMs(uint32_t percent) const;

 private:
  static constexpr int kPrecisionBits = 6;

  std::array<uint64_t, (33 - kPrecisionBits) << kPrecisionBits> bucket_counts_{};
  uint64_t sample_count_ = 0;
  uint32_t max_us_ = 0;
};

// The outcomes of one kind of request, grouped by the second in which they finished. Its memory
// does not grow with the length of the run. Thread-safe.
class RequestRecorder {
 public:
  static constexpr size_t kWindowSeconds = 10;

  void RecordRequest(Duration latency, bool is_successful);
  void RecordRetry();
  void RecordRefusal(Duration latency);

  // Ends the current second, and returns its latencies.
  PercentileHistogram CloseSecond();
  // The latencies cover the closed seconds. A run of less than a window counts as one window.
  RequestSummary GetSummary() const;

 private:
  mutable std::mutex mutex_;
  RequestSummary summary_;
  PercentileHistogram current_second_;
  std::deque<PercentileHistogram> window_;
  PercentileHistogram total_;
  PercentileHistogram refusals_;
};

}  // namespace waybill
