// Splits, shard merges and moves under load, on whole simulated clusters.
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class CutoverTest : public OperationFixture {
 protected:
  void ExpectEmptyQuarantines() {
    for (Server* node : cluster_.GetNodes()) {
      EXPECT_THAT(FindQuarantinedParts(node->process.GetDisk()), testing::IsEmpty());
    }
  }
};

TEST_P(CutoverTest, SlowLogCausesNoQuarantineEntry) {
  log_store_.GetOptions().latency = {40ms, 60ms};
  RunFor(2s);
  ASSERT_EQ(world_.RunTask(SplitShard(0)), OkStatus());
  RunFor(2s);
  RefreshTopology();
  ASSERT_EQ(world_.RunTask(MergeFirstShards()), OkStatus());
  RunFor(2s);
  ExpectAllEvents();
  ExpectEmptyQuarantines();
}

TEST_P(CutoverTest, ReleaseOfAWriterOnASlowLogCausesNoQuarantineEntry) {
  log_store_.GetOptions().latency = {40ms, 60ms};
  RunFor(2s);
  for (Server* node : ListReplicas(0)) ASSERT_EQ(world_.RunTask(ReplaceNode(*node)), OkStatus());
  RunFor(2s);
  ExpectAllEvents();
  ExpectEmptyQuarantines();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutoverTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace waybill
