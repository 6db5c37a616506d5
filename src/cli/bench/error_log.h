#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "cli/bench/bench.h"

namespace waybill {

// Counts wrong answers, and keeps the first few descriptions of them and of failed requests.
// Thread-safe.
class ErrorLog {
 public:
  using Kind = uint64_t WrongAnswerCounts::*;

  void RecordWrongAnswer(Kind kind, std::string description) {
    const std::lock_guard lock(mutex_);
    ++(counts_.*kind);
    AddSample(wrong_answer_samples_, std::move(description));
  }

  void RecordFailure(const Status& error) {
    const std::lock_guard lock(mutex_);
    AddSample(failure_samples_, fmt::format("failed request: {}", error));
  }

  WrongAnswerCounts GetCounts() const {
    const std::lock_guard lock(mutex_);
    return counts_;
  }

  // The wrong answers, then the failures. A flood of either does not displace the other.
  std::vector<std::string> GetSamples() const {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> samples = wrong_answer_samples_;
    samples.insert(samples.end(), failure_samples_.begin(), failure_samples_.end());
    return samples;
  }

 private:
  static void AddSample(std::vector<std::string>& samples, std::string description) {
    constexpr size_t kMaxSampleCount = 5;
    constexpr size_t kMaxSampleSize = 1024;
    if (samples.size() == kMaxSampleCount) return;
    description.resize(std::min(description.size(), kMaxSampleSize));
    samples.push_back(std::move(description));
  }

  mutable std::mutex mutex_;
  WrongAnswerCounts counts_;
  std::vector<std::string> wrong_answer_samples_;
  std::vector<std::string> failure_samples_;
};

}  // namespace waybill
