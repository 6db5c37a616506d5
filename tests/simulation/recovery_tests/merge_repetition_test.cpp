// Under overload, merges are slow and roles move. If that repeats merges, the overload sustains
// itself. See journal/long-flood.md.
#include <gmock/gmock.h>

#include "common/log.h"
#include "simulation/recovery_tests/latency_fixture.h"

namespace waybill {
namespace {

class MergeRepetitionTest : public testing::TestWithParam<uint64_t>,
                            protected LatencyFixture,
                            private LogSink {
 protected:
  MergeRepetitionTest() : LatencyFixture(GetParam(), /*gateway_count=*/1) {
    SetLogSink(this);
    SetLogLevel(LogLevel::kInfo);
  }

  void SetMergeDelay(Duration delay) {
    for (int index = 0; index < 3; ++index) {
      GetReplica(index).process.GetWorkerOptions().merge_delay = delay;
    }
  }

  std::map<std::string, size_t> message_counts_;

 private:
  void WriteEvent(const LogEvent& event) override { ++message_counts_[std::string(event.message)]; }
  void Flush() override {}
};

TEST_P(MergeRepetitionTest, SharedStarvationRepeatsNoMerge) {
  for (int index = 0; index < 3; ++index) GetReplica(index).process.SetSlowness({.cpu_share = 0.2});
  StartLoad(100ms, 10);
  world_.RunFor(3s);
  SetMergeDelay(3s);
  world_.RunFor(90s);
  EXPECT_EQ(message_counts_["a merge failed"], 0);
  EXPECT_LT(GetStatus().shards(0).part_count(), 500);  // Of about 900 commits.
}

TEST_P(MergeRepetitionTest, NewMergerWaitsForTheRunningMerge) {
  constexpr size_t kMoveCount = 5;
  SetMergeDelay(1s);
  StartLoad(20ms, 10);
  for (size_t count = 0; count < kMoveCount; ++count) {
    SimulatedProcess& writer = cluster_.GetNode(GetWriterName()).process;
    writer.GetWorkerOptions().sync_delay = {300ms, 300ms};
    const std::string writer_name = writer.GetName();
    for (int step = 0; step < 50 && GetWriterName() == writer_name; ++step) world_.RunFor(100ms);
    ASSERT_NE(GetWriterName(), writer_name);
    writer.GetWorkerOptions().sync_delay = {1ms, 1ms};
    world_.RunFor(10s);
  }
  EXPECT_EQ(message_counts_["a merge failed"], 0);
  EXPECT_LT(GetStatus().shards(0).part_count(), 1000);  // Of about 2,500 commits.
}

INSTANTIATE_TEST_SUITE_P(Seeds, MergeRepetitionTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
