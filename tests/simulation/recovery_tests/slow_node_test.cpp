#include <gmock/gmock.h>

#include <array>
#include <string_view>
#include <tuple>

#include "runtime/slowness.h"
#include "simulation/recovery_tests/latency_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

struct SlownessKind {
  std::string_view name;
  MachineSlowness slowness;
  proto::SlowStage stage;
};

constexpr auto kKinds = std::to_array<SlownessKind>({
    {"Delay20ms", {.send_delay = 20ms}, proto::SLOW_STAGE_NETWORK},
    {"Delay100ms", {.send_delay = 100ms}, proto::SLOW_STAGE_NETWORK},
    {"Loss", {.loss_probability = 0.03}, proto::SLOW_STAGE_NETWORK},
    {"Bandwidth", {.bytes_per_second = 2'500'000}, proto::SLOW_STAGE_NETWORK},
    {"Disk", {.sync_delay = 100ms}, proto::SLOW_STAGE_DISK},
    {"Cpu", {.cpu_share = 1.0 / 7}, proto::SLOW_STAGE_CPU},
});
// Of the replicas of a new shard, in assignment order.
constexpr auto kRoleNames = std::to_array<std::string_view>({"Writer", "Merger", "Follower"});

// One shard's share of 500,000 events a second.
constexpr Duration kFullLoadInterval = 3ms;
constexpr size_t kFullLoadRowCount = 31;
constexpr size_t kGatewayCount = 8;
constexpr Duration kTransitionDuration = 3s;
constexpr Duration kMeasuredDuration = 10s;

// --gtest_random_seed selects other runs.
uint64_t GetSeed() { return 1 + GTEST_FLAG_GET(random_seed); }

// With the same requests and pauses as in the test.
LatencyFixture::Latencies MeasureSteadyLatencies() {
  LatencyFixture cluster(GetSeed(), kGatewayCount);
  cluster.StartLoad(kFullLoadInterval, kFullLoadRowCount);
  cluster.MeasureLatencies(kTransitionDuration);
  return cluster.MeasureLatencies(kMeasuredDuration);
}

using SlowNodeTest = testing::TestWithParam<std::tuple<SlownessKind, int>>;

TEST_P(SlowNodeTest, DelaysNeitherWritesNorLookups) {
  const auto& [kind, replica_index] = GetParam();
  static const auto steady = MeasureSteadyLatencies();
  LatencyFixture cluster(GetSeed(), kGatewayCount);
  Server& node = cluster.GetReplica(replica_index);
  cluster.StartLoad(kFullLoadInterval, kFullLoadRowCount);
  node.process.SetSlowness(kind.slowness);
  const auto transition = cluster.MeasureLatencies(kTransitionDuration);
  const auto slow = cluster.MeasureLatencies(kMeasuredDuration);
  EXPECT_LE(std::max(transition.longest_wait, slow.longest_wait) / 1ms, 500);
  EXPECT_LE(slow.write_p99 / 1us, steady.write_p99 * 3 / 2 / 1us);
  EXPECT_LE(slow.lookup_p99 / 1us, steady.lookup_p99 * 3 / 2 / 1us);
  EXPECT_EQ(cluster.GetWriterName(), cluster.GetReplica(replica_index == 0 ? 1 : 0).GetName());
  EXPECT_THAT(cluster.ListSlowNodes(), ElementsAre(Pair(node.GetName(), kind.stage)));
  EXPECT_EQ(cluster.CountQuarantinedParts(), 0);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SlowNodeTest,
                         testing::Combine(testing::ValuesIn(kKinds), testing::Range(0, 3)),
                         [](const auto& info) {
                           return fmt::format("{}At{}", std::get<0>(info.param).name,
                                              kRoleNames[std::get<1>(info.param)]);
                         });

// An expected failure: see README.md. The link's queue grows until the role has moved.
TEST(SlowWriterTest, KnownIssueSaturatedLinkCostsOverHalfASecond) {
  Duration longest_wait{};
  for (uint64_t seed = 1; seed <= 20 && longest_wait <= 500ms; ++seed) {
    LatencyFixture cluster(seed, kGatewayCount);
    cluster.StartLoad(kFullLoadInterval, 2 * kFullLoadRowCount);
    cluster.GetReplica(0).process.SetSlowness({.bytes_per_second = 2'500'000});
    longest_wait = cluster.MeasureLatencies(kTransitionDuration).longest_wait;
  }
  EXPECT_LE(longest_wait / 1ms, 2500) << "the documented bound";
  EXPECT_GT(longest_wait / 1ms, 500) << "no seed shows it: expect at most 500 ms instead";
}

class WriterRoleTest : public testing::Test, protected LatencyFixture {
 protected:
  WriterRoleTest() : LatencyFixture(GetSeed(), /*gateway_count=*/1) {}

  // A node stays slow for longer than the interval of these checks.
  void ExpectStableRoles(Duration duration) {
    const std::string writer_name = GetWriterName();
    for (const Duration end = world_.GetElapsedTime() + duration; world_.GetElapsedTime() < end;) {
      world_.RunFor(kSlownessHoldDuration / 2);
      ASSERT_THAT(ListSlowNodes(), IsEmpty());
      ASSERT_EQ(GetWriterName(), writer_name);
    }
    EXPECT_EQ(CountQuarantinedParts(), 0);
  }
};

TEST_F(WriterRoleTest, AnHourWithoutFaultsMovesNoRole) {
  StartLoad(100ms, 2);
  ExpectStableRoles(1h);
}

TEST_F(WriterRoleTest, ASharedSlowdownMovesNoRole) {
  StartLoad(10ms, 2);
  for (const SlownessKind& kind : kKinds) {
    // Twice the longest delay exceeds the probe timeout, which is a failure and not a slowdown.
    if (kind.slowness.send_delay > 50ms) continue;
    SCOPED_TRACE(kind.name);
    for (const MachineSlowness& slowness : {kind.slowness, MachineSlowness()}) {
      for (Server* node : cluster_.GetNodes()) node->process.SetSlowness(slowness);
      ExpectStableRoles(10s);
    }
  }
}

// Unlike a quota, a crowded processor stalls each process at other times.
TEST_F(WriterRoleTest, IndependentStallsOfAllNodesMoveNoRole) {
  StartLoad(10ms, 2);
  for (int index = 0; index < 3; ++index) {
    GetReplica(index).process.StartRandomPauses(/*mean_interval=*/100ms, {40ms, 60ms});
  }
  ExpectStableRoles(2min);
}

using SlowNodeBesideDownPeerTest = testing::TestWithParam<SlownessKind>;

TEST_P(SlowNodeBesideDownPeerTest, GivesUpTheWriterRole) {
  LatencyFixture cluster(GetSeed(), /*gateway_count=*/1);
  cluster.GetReplica(2).process.Crash();
  cluster.StartLoad(10ms, 2);
  cluster.MeasureLatencies(kMeasuredDuration);
  ASSERT_EQ(cluster.GetWriterName(), cluster.GetReplica(0).GetName());
  Server& node = cluster.GetReplica(0);
  node.process.SetSlowness(GetParam().slowness);
  cluster.MeasureLatencies(kMeasuredDuration);
  EXPECT_EQ(cluster.GetWriterName(), cluster.GetReplica(1).GetName());
  EXPECT_THAT(cluster.ListSlowNodes(), ElementsAre(Pair(node.GetName(), GetParam().stage)));
}

INSTANTIATE_TEST_SUITE_P(Kinds, SlowNodeBesideDownPeerTest,
                         testing::Values(kKinds[0], kKinds[1], kKinds[4], kKinds[5]),
                         [](const auto& info) { return std::string(info.param.name); });

TEST_F(WriterRoleTest, TwoReplicasWithoutFaultsMoveNoRole) {
  GetReplica(2).process.Crash();
  StartLoad(100ms, 2);
  ExpectStableRoles(9min);
}

TEST_F(WriterRoleTest, ASlowNodeGetsItsRoleBackOnlyAfterItsProbation) {
  StartLoad(50ms, 2);
  Server& node = GetReplica(0);
  node.process.SetSlowness({.send_delay = 30ms});
  world_.RunFor(3s);
  node.process.SetSlowness({});
  world_.RunFor(2 * kSlownessHoldDuration);
  EXPECT_NE(GetWriterName(), node.GetName());
  ExpectStableRoles(kMinProbationDuration - 20s);
  world_.RunFor(20s);
  EXPECT_EQ(GetWriterName(), node.GetName());
}

TEST_F(WriterRoleTest, AFollowerBelowTheWriteRateDelaysNoCommitAndCatchesUp) {
  Server& node = GetReplica(2);
  StartLoad(kFullLoadInterval, kFullLoadRowCount);
  const Latencies steady = MeasureLatencies(kMeasuredDuration);
  node.process.SetSlowness({.bytes_per_second = 400'000});
  world_.RunFor(kMeasuredDuration);
  EXPECT_LE(MeasureLatencies(kMeasuredDuration).write_p99 / 1us, steady.write_p99 * 3 / 2 / 1us);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(Pair(node.GetName(), proto::SLOW_STAGE_NETWORK)));
  node.process.SetSlowness({});
  world_.RunFor(3 * kSlownessHoldDuration);
  ExpectStableRoles(1s);
  GetReplica(1).process.Crash();
  EXPECT_LT(MeasureLatencies(1s).longest_wait / 1ms, 200);
}

TEST_F(WriterRoleTest, ReturnsToTheFirstReplicaWithoutAConflict) {
  Server& node = GetReplica(0);
  node.process.Crash();
  world_.RunFor(1s);
  StartLoad(kFullLoadInterval, 2);
  cluster_.StartServer(node);
  ExpectStableRoles(20s);
  EXPECT_NE(GetWriterName(), node.GetName());
  EXPECT_LT(MeasureLatencies(20s).longest_wait / 1ms, 200);
  EXPECT_EQ(GetWriterName(), node.GetName());
  ExpectStableRoles(5s);
}

}  // namespace
}  // namespace waybill
