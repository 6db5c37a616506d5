#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "cli/bench/latency.h"

namespace waybill {
namespace {

void RecordSecond(RequestRecorder& recorder, int fast_count, int slow_count) {
  for (int count = 0; count < fast_count; ++count) recorder.RecordRequest(100us, true);
  for (int count = 0; count < slow_count; ++count) recorder.RecordRequest(500ms, true);
  recorder.CloseSecond();
}

// Two seconds with 60 slow requests each, among 1,000 requests a second.
RequestSummary SummarizeTwoBursts(int first_second, int second_second) {
  RequestRecorder recorder;
  for (int second = 0; second < 60; ++second) {
    const int slow_count = second == first_second || second == second_second ? 60 : 0;
    RecordSecond(recorder, 1000 - slow_count, slow_count);
  }
  return recorder.GetSummary();
}

TEST(PercentileHistogramTest, PercentilesAreWithinOneBucketAboveTheExactValue) {
  std::mt19937_64 random(1);
  std::vector<int64_t> samples_us(10'000);
  PercentileHistogram histogram;
  for (int64_t& sample_us : samples_us) {
    sample_us = int64_t(std::exp2(std::uniform_real_distribution(0.0, 32.0)(random)));
    histogram.AddSample(std::chrono::microseconds(sample_us));
  }
  std::ranges::sort(samples_us);
  for (uint32_t percent = 1; percent <= 100; ++percent) {
    const double exact_ms = double(samples_us[percent * 100 - 1]) / 1000;
    EXPECT_GE(histogram.GetPercentileMs(percent), exact_ms) << percent;
    EXPECT_LE(histogram.GetPercentileMs(percent), exact_ms * 65 / 64) << percent;
  }
  EXPECT_EQ(histogram.GetMaxMs(), double(samples_us.back()) / 1000);
}

TEST(PercentileHistogramTest, HandlesNoSamplesAndExtremeSamples) {
  PercentileHistogram histogram;
  EXPECT_EQ(histogram.GetPercentileMs(99), 0);
  histogram.AddSample(-1ms);
  histogram.AddSample(1000h);
  EXPECT_EQ(histogram.GetPercentileMs(50), 0);
  EXPECT_EQ(histogram.GetPercentileMs(99), 4'294'967.295);
}

TEST(RequestRecorderTest, WindowsSlideBySecond) {
  // 120 slow requests are more than 1% of a window, and 60 are less.
  for (const auto& [first, second] : {std::pair(0, 9), std::pair(15, 24), std::pair(58, 59)}) {
    const RequestSummary summary = SummarizeTwoBursts(first, second);
    EXPECT_EQ(summary.worst_10s_p99_ms, 500) << first;
    EXPECT_EQ(summary.p99_ms, 0.1);
  }
  for (const auto& [first, second] : {std::pair(0, 10), std::pair(15, 25)}) {
    const RequestSummary summary = SummarizeTwoBursts(first, second);
    EXPECT_EQ(summary.worst_10s_p99_ms, 0.1) << first;
    EXPECT_EQ(summary.longest_wait_ms, 500);
  }
}

TEST(RequestRecorderTest, ShortRunIsOneWindow) {
  RequestRecorder recorder;
  RecordSecond(recorder, 100, 0);
  RecordSecond(recorder, 95, 5);
  EXPECT_EQ(recorder.GetSummary().worst_10s_p99_ms, 500);
  EXPECT_EQ(recorder.GetSummary().p50_ms, 0.1);
}

TEST(RequestRecorderTest, FailuresCountTowardTheLongestWait) {
  RequestRecorder recorder;
  recorder.RecordRequest(1ms, true);
  recorder.RecordRetry();
  recorder.RecordRequest(30s, false);
  EXPECT_EQ(recorder.CloseSecond().GetSampleCount(), 2);
  EXPECT_EQ(recorder.CloseSecond().GetSampleCount(), 0);
  const RequestSummary summary = recorder.GetSummary();
  EXPECT_EQ(summary.success_count, 1);
  EXPECT_EQ(summary.retry_count, 1);
  EXPECT_EQ(summary.failure_count, 1);
  EXPECT_EQ(summary.longest_wait_ms, 30'000);
}

}  // namespace
}  // namespace waybill
