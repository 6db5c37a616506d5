#include "replica/commit_schedule.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

constexpr int64_t kTickTimeUs = 1'800'000'000'000'000;

class CommitScheduleTest : public testing::Test {
 protected:
  void RecordSyncs(Duration duration) {
    for (int count = 0; count < 100; ++count) schedule_.RecordSync(duration);
  }

  WriteOptions options_;
  CommitSchedule schedule_{options_};
};

TEST_F(CommitScheduleTest, ManyShardsWithSlowSyncsWaitForTheNextTick) {
  RecordSyncs(4ms);
  EXPECT_EQ(schedule_.GetInterval(48, kTickTimeUs), 20ms);
  EXPECT_EQ(schedule_.GetInterval(48, kTickTimeUs + 13'000), 7ms);
}

TEST_F(CommitScheduleTest, FewShardsKeepTheGroupInterval) {
  RecordSyncs(4ms);
  EXPECT_EQ(schedule_.GetInterval(4, kTickTimeUs), options_.group_interval);
}

TEST_F(CommitScheduleTest, FastSyncsRestoreTheGroupInterval) {
  RecordSyncs(4ms);
  RecordSyncs(1ms);
  EXPECT_EQ(schedule_.GetInterval(48, kTickTimeUs), options_.group_interval);
}

TEST_F(CommitScheduleTest, OneStallDoesNotChangeTheSchedule) {
  RecordSyncs(1ms);
  schedule_.RecordSync(1s);
  EXPECT_EQ(schedule_.GetInterval(48, kTickTimeUs), options_.group_interval);
}

TEST_F(CommitScheduleTest, ZeroTickDisablesTheAlignment) {
  options_.commit_tick = 0ms;
  RecordSyncs(4ms);
  EXPECT_EQ(schedule_.GetInterval(48, kTickTimeUs), options_.group_interval);
}

}  // namespace
}  // namespace waybill
