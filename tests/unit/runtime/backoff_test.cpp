#include "runtime/backoff.h"

#include <gtest/gtest.h>

#include <set>

namespace waybill {
namespace {

TEST(BackoffTest, DoublesUpToTheMaximumUntilItIsReset) {
  Backoff backoff(10ms, 50ms);
  for (const Duration expected : {10ms, 20ms, 40ms, 50ms, 50ms}) {
    EXPECT_EQ(backoff.GetNextDelay(), expected);
  }
  backoff.Reset();
  EXPECT_EQ(backoff.GetNextDelay(), 10ms);
}

TEST(BackoffTest, JitterShortensTheDelayWithinItsLimit) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  Backoff backoff(100ms, 100ms);
  std::set<Duration> delays;
  for (int count = 0; count < 1000; ++count) delays.insert(backoff.GetNextDelay(random, 0.25));
  EXPECT_GT(*delays.begin(), 75ms);
  EXPECT_LT(*delays.begin(), 80ms);
  EXPECT_GT(*delays.rbegin(), 95ms);
  EXPECT_LE(*delays.rbegin(), 100ms);
}

}  // namespace
}  // namespace waybill
