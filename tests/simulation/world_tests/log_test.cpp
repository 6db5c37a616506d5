#include <gtest/gtest.h>

#include "simulation/world/simulated_log.h"

namespace waybill {
namespace {

class SimulatedLogTest : public testing::Test {
 protected:
  StatusOr<AppendResult> AppendAtHead(LogIndex trim_before = 0) {
    const LogHead head = store.GetContents().head;
    return world.RunTask(log.Append({.expected_head = head,
                                     .index = head.index + 1,
                                     .record = "record",
                                     .trim_before = trim_before}));
  }
  LogIndex GetHeadIndex() const { return store.GetContents().head.index; }

  World world;
  SimulatedLogStore store{world};
  SimulatedLog log{store, world.AddProcess("coordinator")};
};

TEST_F(SimulatedLogTest, FailedGuardReturnsHeadAndAppendsNothing) {
  int observed_count = 0;
  store.SetObserver([&](const LogAppend&) { ++observed_count; });
  const LogHead head = AppendAtHead().value().head;
  const AppendResult result = world.RunTask(log.Append({.index = 1, .record = "other"})).value();
  EXPECT_FALSE(result.is_appended);
  EXPECT_EQ(result.head, head);
  EXPECT_EQ(observed_count, 1);
}

TEST_F(SimulatedLogTest, TimedOutWriteAppliesAtOnceLaterOrNever) {
  for (const auto& [outcome, immediate_count, final_count] :
       {std::tuple{TimedOutWrite::kAppliedAtOnce, 1, 1},
        {TimedOutWrite::kAppliedLater, 0, 1},
        {TimedOutWrite::kNeverApplied, 0, 0}}) {
    const LogIndex initial_index = GetHeadIndex();
    log.TimeOutNextAppend(outcome);
    EXPECT_EQ(AppendAtHead().status().code(), StatusCode::kDeadlineExceeded);
    EXPECT_EQ(GetHeadIndex(), initial_index + immediate_count);
    world.RunFor(1min);
    EXPECT_EQ(GetHeadIndex(), initial_index + final_count);
  }
}

TEST_F(SimulatedLogTest, StaleReadsReturnEarlierHeads) {
  for (int index = 0; index < 50; ++index) ASSERT_TRUE(AppendAtHead().ok());
  store.GetOptions().stale_read_probability = 1;
  EXPECT_LT(world.RunTask(log.ReadCheckpoint()).value().head.index, GetHeadIndex());
}

TEST_F(SimulatedLogTest, ReadStartsAtFirstUntrimmedRecord) {
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(AppendAtHead(index).ok());
  EXPECT_EQ(world.RunTask(log.ReadRecords(1)).value().front().index, 4);
}

TEST_F(SimulatedLogTest, OutageTimesOutWithoutEffect) {
  store.SetAvailable(false);
  EXPECT_EQ(AppendAtHead().status().code(), StatusCode::kDeadlineExceeded);
  store.SetAvailable(true);
  world.RunFor(1min);
  EXPECT_EQ(GetHeadIndex(), 0);
}

}  // namespace
}  // namespace waybill
