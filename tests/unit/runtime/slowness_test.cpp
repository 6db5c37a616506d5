#include "runtime/slowness.h"

#include <gtest/gtest.h>

#include <vector>

namespace waybill {
namespace {

class LatencyWindowTest : public testing::Test {
 protected:
  LatencyWindowTest() { AddIntervals(LatencyWindow::kIntervalCount, 2ms); }

  void AddIntervals(size_t interval_count, Duration latency, int sample_count = 10) {
    for (size_t index = 0; index < interval_count; ++index) {
      window_.AddSamples(latency * sample_count, sample_count);
      window_.FinishInterval(now_ += 100ms);
    }
  }

  TimePoint now_;
  LatencyWindow window_;
};

TEST_F(LatencyWindowTest, APauseRaisesOnlyTheRecentLatency) {
  AddIntervals(2, 900ms);
  EXPECT_EQ(window_.GetSustainedLatency(), 2ms);
  EXPECT_EQ(window_.GetRecentLatency(), 900ms);
  AddIntervals(1, 2ms);
  EXPECT_EQ(window_.GetRecentLatency(), 2ms);
}

TEST_F(LatencyWindowTest, AHigherLatencyIsSustainedSooner) {
  AddIntervals(8, 20ms);
  EXPECT_EQ(window_.GetSustainedLatency(), 2ms);
  AddIntervals(1, 20ms);
  EXPECT_EQ(window_.GetSustainedLatency(), 20ms);
  AddIntervals(3, 100ms);
  EXPECT_EQ(window_.GetSustainedLatency(), 100ms);
}

TEST_F(LatencyWindowTest, AFewSlowSamplesAreNotSustained) {
  AddIntervals(3, 60ms, /*sample_count=*/1);
  EXPECT_EQ(window_.GetSustainedLatency(), 2ms);
}

TEST_F(LatencyWindowTest, ExpiresWithoutSamples) {
  window_.FinishInterval(now_ + LatencyWindow::kLifetime);
  EXPECT_EQ(window_.GetSustainedLatency(), 0ms);
  EXPECT_EQ(window_.GetRecentLatency(), std::nullopt);
}

class SlownessTest : public testing::Test {
 protected:
  bool JudgeLatency(Duration latency,
                    const std::vector<AlternativeLatency>& alternatives = {{2ms}, {3ms}}) {
    slowness_ = UpdateSlowness(slowness_, latency, alternatives, /*margin=*/5ms, now_);
    return slowness_.IsSlow(now_);
  }

  TimePoint now_;
  Slowness slowness_;
};

TEST_F(SlownessTest, NeedsTwoClearlyFasterAlternatives) {
  EXPECT_FALSE(JudgeLatency(1s, {{2ms}}));
  EXPECT_FALSE(JudgeLatency(1s, {{2ms}, {600ms}}));
  EXPECT_FALSE(JudgeLatency(11ms));
  EXPECT_TRUE(JudgeLatency(12ms));
}

TEST_F(SlownessTest, NeedsAnAlternativeThatWasNotAsSlowUnderLoad) {
  EXPECT_FALSE(JudgeLatency(40ms, {{2ms, 30ms}, {2ms, 50ms}}));
  EXPECT_TRUE(JudgeLatency(40ms, {{2ms, 30ms}, {2ms}}));
}

TEST_F(SlownessTest, ReportsALoadedLatencyOnlyIfItEndedWithTheRoles) {
  JudgeLatency(40ms);
  now_ += kSlownessHoldDuration / 2;
  EXPECT_TRUE(JudgeLatency(2ms));
  EXPECT_EQ(slowness_.GetLoadedLatency(now_ + 1min), 40ms);
  EXPECT_EQ(slowness_.GetLoadedLatency(now_ + kMinProbationDuration), 0ms);
  JudgeLatency(40ms);
  now_ += kSlownessHoldDuration / 2;
  JudgeLatency(40ms);
  EXPECT_EQ(slowness_.GetLoadedLatency(now_ + 1min), 0ms);
}

TEST_F(SlownessTest, ProbationDoublesWhileTheSlownessRecurs) {
  for (const int factor : {1, 2, 4, 8, 16, 32, 32}) {
    JudgeLatency(40ms);
    now_ += factor * kMinProbationDuration;
    EXPECT_FALSE(JudgeLatency(2ms));
    EXPECT_TRUE(slowness_.IsOnProbation(now_ - 1s));
    EXPECT_FALSE(slowness_.IsOnProbation(now_));
  }
  now_ += 32 * kMinProbationDuration;
  JudgeLatency(40ms);
  EXPECT_FALSE(slowness_.IsOnProbation(now_ + kMinProbationDuration));
}

}  // namespace
}  // namespace waybill
