#include "cli/bench/latency.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace waybill {

void PercentileHistogram::AddSample(Duration latency) {
  const auto latency_us =
      uint32_t(std::clamp<int64_t>(latency / 1us, 0, std::numeric_limits<uint32_t>::max()));
  // As in a floating-point number, the index is an exponent followed by the leading bits.
  const int shift = std::max(0, int(std::bit_width(latency_us)) - kPrecisionBits - 1);
  ++bucket_counts_[(size_t(shift) << kPrecisionBits) + (latency_us >> shift)];
  ++sample_count_;
  max_us_ = std::max(max_us_, latency_us);
}

void PercentileHistogram::Merge(const PercentileHistogram& other) {
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  sample_count_ += other.sample_count_;
  max_us_ = std::max(max_us_, other.max_us_);
}

double PercentileHistogram::GetPercentileMs(uint32_t percent) const {
  const uint64_t rank = (sample_count_ * percent + 99) / 100;
  size_t index = 0;
  for (uint64_t count = bucket_counts_[0]; count < rank;) count += bucket_counts_[++index];
  const int shift = std::max(0, int(index >> kPrecisionBits) - 1);
  const uint64_t leading_bits = index - (size_t(shift) << kPrecisionBits);
  return double(std::min<uint64_t>(((leading_bits + 1) << shift) - 1, max_us_)) / 1000;
}

void RequestRecorder::RecordRequest(Duration latency, bool is_successful) {
  const std::lock_guard lock(mutex_);
  current_second_.AddSample(latency);
  ++(is_successful ? summary_.success_count : summary_.failure_count);
}

void RequestRecorder::RecordRetry() {
  const std::lock_guard lock(mutex_);
  ++summary_.retry_count;
}

void RequestRecorder::RecordRefusal(Duration latency) {
  const std::lock_guard lock(mutex_);
  refusals_.AddSample(latency);
}

PercentileHistogram RequestRecorder::CloseSecond() {
  const std::lock_guard lock(mutex_);
  total_.Merge(current_second_);
  window_.push_back(std::exchange(current_second_, {}));
  if (window_.size() > kWindowSeconds) window_.pop_front();
  if (window_.size() == kWindowSeconds) {
    PercentileHistogram window;
    for (const PercentileHistogram& second : window_) window.Merge(second);
    summary_.worst_10s_p99_ms = std::max(summary_.worst_10s_p99_ms, window.GetPercentileMs(99));
  }
  return window_.back();
}

RequestSummary RequestRecorder::GetSummary() const {
  const std::lock_guard lock(mutex_);
  RequestSummary summary = summary_;
  summary.p50_ms = total_.GetPercentileMs(50);
  summary.p99_ms = total_.GetPercentileMs(99);
  summary.longest_wait_ms = total_.GetMaxMs();
  summary.refusal_count = refusals_.GetSampleCount();
  summary.refusal_p99_ms = refusals_.GetPercentileMs(99);
  summary.longest_refusal_ms = refusals_.GetMaxMs();
  if (window_.size() < kWindowSeconds) summary.worst_10s_p99_ms = summary.p99_ms;
  return summary;
}

}  // namespace waybill
