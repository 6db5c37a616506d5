#include <gmock/gmock.h>

#include <array>
#include <string_view>
#include <tuple>

#include "coordinator_client/relay_calls.h"
#include "simulation/recovery_tests/relay_fixture.h"

namespace waybill {
namespace {

using RelayTest = RelayFixture;

Task<> CallRepeatedly(Clock& clock, size_t call_count, std::function<void(size_t)> function) {
  for (size_t index = 0; index < call_count; ++index) {
    function(index);
    co_await SleepFor(clock, 10ms);
  }
}

TEST_F(RelayTest, CombinesTheWritesAndTheCommitsOfATick) {
  StartLoad();
  request_counts_.clear();
  insert_commit_count_ = 0;
  world_.RunFor(1s);
  const size_t tick_count = 1s / 5ms;
  EXPECT_GT(request_counts_[kRelayWriteMethod.id], 300);
  EXPECT_LE(request_counts_[kWriteMethod.id], kShardCount * tick_count);
  EXPECT_LE(request_counts_[kCommitGroupMethod.id], request_counts_[kRelayCommitMethod.id] / 3);
  EXPECT_EQ(insert_commit_count_, 0);
  FinishLoad();
}

TEST_F(RelayTest, IdleClusterBypassesTheRelayUntilItsLoadRises) {
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(world_.RunTask(WriteRows(GetGateway(0), MakeRows(8))).inserted_count, 8);
    world_.RunFor(200ms);
  }
  EXPECT_EQ(request_counts_[kRelayWriteMethod.id], 1);
  StartLoad();
  EXPECT_GT(request_counts_[kRelayWriteMethod.id], 280);
  FinishLoad();
}

TEST_F(RelayTest, OneBusyWriterDoesNotEndTheBypass) {
  load_shard_count_ = 1;
  StartLoad();
  request_counts_.clear();
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(world_.RunTask(WriteRows(GetReplica(2, 1), MakeRows(8))).inserted_count, 8);
    world_.RunFor(200ms);
  }
  EXPECT_EQ(request_counts_[kRelayWriteMethod.id], 1);
  FinishLoad();
}

TEST_F(RelayTest, BatchesOfOneRequestKeepTheirCountsAndTheOrderOfTheirTies) {
  const std::string shipment_id(SplitRows(MakeRows(1)).front().GetShipmentId());
  const auto make_ties = [&](int round, std::initializer_list<std::string_view> statuses) {
    std::string rows;
    for (const std::string_view status : statuses) {
      AppendRow({.shipment_id = shipment_id,
                 .time_us = kSimulatedEpochUs + 1h / 1us + round,
                 .presence_mask = GetStringFieldBit(0),
                 .strings = {status}},
                rows);
    }
    return rows;
  };
  StartLoad();
  std::string expected_rows;
  // A tick can separate the batches of a round, so each starts at another phase.
  for (int round = 0; round < 3; ++round) {
    world_.RunFor(round * 1700us);
    expected_rows += make_ties(round, {"z", "a", "m", "b"});
    const std::array ties = {make_ties(round, {"z", "a", "z"}), make_ties(round, {"m", "a"}),
                             make_ties(round, {"b"})};
    std::array<std::optional<WriteResult>, ties.size()> results;
    TaskScope writes;
    for (size_t index = 0; index < ties.size(); ++index) {
      writes.Spawn(
          World::StoreResult(WriteRows(GetGateway(0), ties[index] + MakeRows(4)), results[index]));
      world_.RunFor(200us);
    }
    ASSERT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
    std::vector<std::pair<uint64_t, uint64_t>> counts;
    counts.reserve(results.size());
    for (const auto& result : results) {
      counts.emplace_back(result->inserted_count, result->duplicate_count);
    }
    EXPECT_EQ(counts, (decltype(counts){{6, 1}, {5, 1}, {5, 0}})) << "wrong count";
  }
  FinishLoad();

  proto::TimelineRequest request;
  request.set_shipment_id(shipment_id);
  request.set_limit(20);
  request.mutable_options()->set_consistency(proto::CONSISTENCY_STRONG);
  const auto page = world_.RunTask(SimulatedCluster::CallNode<StatusOr<proto::TimelineResponse>>(
      GetGateway(0), [request](NodeProgram& program) { return program.ReadTimeline(request); }));
  EXPECT_EQ(page.value().value().rows(), expected_rows) << "wrong order";
}

TEST_F(RelayTest, IdempotencyKeyFindsItsReceiptsAfterTheWritersHaveRestarted) {
  StartLoad();
  std::vector<std::string> batches;
  for (uint64_t key = 0; key < 10; ++key) {
    EXPECT_EQ(world_.RunTask(WriteRows(GetGateway(0), batches.emplace_back(MakeRows(8)), key))
                  .inserted_count,
              8);
  }
  // A writer without receipts has to ask its peers for that of each segment.
  Server& writer = GetReplica(1, 0);
  writer.process.Crash();
  world_.RunFor(500ms);
  cluster_.StartServer(writer);
  world_.RunFor(1s);
  GetReplica(1, 1).process.Crash();
  GetReplica(1, 2).process.SetSlowness({.sync_delay = 30ms});
  world_.RunFor(3s);
  std::vector<std::optional<WriteResult>> results(batches.size());
  TaskScope writes;
  for (uint64_t key = 0; key < batches.size(); ++key) {
    writes.Spawn(World::StoreResult(WriteRows(GetGateway(1), batches[key], key), results[key]));
  }
  ASSERT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
  for (const auto& result : results) {
    EXPECT_EQ(result->inserted_count, 8) << "wrong count";
    EXPECT_EQ(result->repeated_count, 8) << "wrong count";
  }
  FinishLoad();
}

TEST_F(RelayTest, ShardWithoutQuorumFailsAloneAndDoesNotDelayItsGroup) {
  load_shard_count_ = kShardCount - 1;
  StartLoad();
  const Latencies steady = MeasureLatencies(2s);
  GetReplica(kShardCount - 1, 1).process.Pause();
  GetReplica(kShardCount - 1, 2).process.Pause();
  std::vector<std::optional<WriteResult>> results(200);
  TaskScope writes;
  writes.Spawn(CallRepeatedly(cluster_.GetClientClock(), results.size(), [&](size_t index) {
    writes.Spawn(
        World::StoreResult(WriteRows(GetGateway(0), MakeRows(kShardCount)), results[index]));
  }));
  const Latencies latencies = MeasureLatencies(2s);
  EXPECT_LE(latencies.p50 / 1us, (steady.p50 + 2ms) / 1us);
  EXPECT_LE(latencies.longest_wait / 1ms, 150);
  ASSERT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
  for (const auto& result : results) {
    EXPECT_EQ(result->inserted_count, kShardCount - 1);
    EXPECT_THAT(result->unsaved_indexes, testing::ElementsAre(kShardCount - 1));
    EXPECT_FALSE(result->was_refused);
  }
}

TEST_F(RelayTest, LateRowWithinALostPartDoesNotDelayTheOtherBatchesOfItsTick) {
  const std::string shipment_id(SplitRows(MakeRows(2)).back().GetShipmentId());
  const auto make_late_row = [&](int64_t offset_us) {
    std::string row;
    AppendRow({.shipment_id = shipment_id, .time_us = kSimulatedEpochUs - 1h / 1us + offset_us},
              row);
    return row;
  };
  for (const int64_t offset_us : {0, 1000}) {
    ASSERT_EQ(world_.RunTask(WriteRows(GetGateway(0), make_late_row(offset_us))).error, OkStatus());
  }
  world_.RunFor(5s);  // For their merge into a file.
  for (int replica_index = 0; replica_index < 3; ++replica_index) {
    Server& node = GetReplica(1, replica_index);
    node.process.Crash();
    SimulatedDisk& disk = node.process.GetDisk();
    for (const auto& [path, bytes] : disk.TakeSnapshot().files) {
      if (path.ends_with(".part") || path.find("/segments/") != std::string::npos) {
        disk.EraseFile(path);
      }
    }
  }
  for (int index = 0; index < 3; ++index) cluster_.StartServer(GetReplica(1, index));
  world_.RunFor(5s);

  StartLoad();
  world_.RunFor(2s);
  std::vector<std::optional<WriteResult>> results(20);
  TaskScope writes;
  writes.Spawn(CallRepeatedly(cluster_.GetClientClock(), results.size(), [&](size_t index) {
    writes.Spawn(World::StoreResult(
        WriteRows(GetGateway(0), MakeRows(kShardCount) + make_late_row(1 + int64_t(index))),
        results[index]));
  }));
  EXPECT_LE(MeasureLatencies(2s).longest_wait / 1ms, 150);
  ASSERT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
  for (const auto& result : results) {
    EXPECT_TRUE(IsRetryable(result->error)) << result->error;
    EXPECT_EQ(result->inserted_count, kShardCount - 1);
    EXPECT_THAT(result->unsaved_indexes, testing::ElementsAre(1, kShardCount));
  }
}

TEST_F(RelayTest, SlownessOfAllNodesDoesNotMakeTheGatewaysWriteTwice) {
  for (Server* node : cluster_.GetNodes()) node->process.SetSlowness({.send_delay = 60ms});
  world_.RunFor(2s);
  StartLoad();
  world_.RunFor(3s);
  request_counts_.clear();
  world_.RunFor(1s);
  EXPECT_LE(request_counts_[kWriteMethod.id], kShardCount * (1s / kMinRelayTick));
  for (Server* node : cluster_.GetNodes()) node->process.SetSlowness({});
  world_.RunFor(2s);
  FinishLoad();
}

TEST_F(RelayTest, StallOfARelayOnContendedCpusDoesNotMakeTheGatewaysWriteTwice) {
  for (Server* node : cluster_.GetNodes()) node->process.SetRunQueueDelay(2ms);
  StartLoad();
  world_.RunFor(2s);
  request_counts_.clear();
  GetRelay().process.Pause();
  world_.RunFor(300ms);
  EXPECT_LE(request_counts_[kWriteMethod.id], kShardCount);
  GetRelay().process.Resume();
  world_.RunFor(1s);
  FinishLoad();
}

class SmallClusterTest : public RelayFixture {
 protected:
  SmallClusterTest() : RelayFixture(RelayOptions()) {}
};

TEST_F(SmallClusterTest, HasNoRelay) {
  StartLoad();
  FinishLoad();
  EXPECT_EQ(request_counts_[kRelayWriteMethod.id], 0);
}

TEST_F(SmallClusterTest, CommitsOfABatchShareOneAppend) {
  world_.RunTask(WriteRows(GetGateway(0), MakeRows(8)));
  world_.RunFor(100ms);
  // Heartbeats start an append only after 50 ms without one.
  constexpr int kBatchCount = 50;
  const LogIndex first_index = world_.RunTask(WriteRows(GetGateway(0), MakeRows(8))).token_index;
  LogIndex last_index = 0;
  for (int count = 0; count < kBatchCount; ++count) {
    last_index = world_.RunTask(WriteRows(GetGateway(0), MakeRows(8))).token_index;
  }
  // A process that pauses can divide a cohort.
  EXPECT_LE(last_index - first_index, kBatchCount * 5 / 4);
  FinishLoad();
}

// The settings for a shared disk.
class ConfiguredTickFixture : public RelayFixture {
 protected:
  ConfiguredTickFixture(Duration tick, size_t group_count)
      : RelayFixture(
            {.min_shard_count = kShardCount, .group_shard_count = kShardCount / group_count},
            [tick](Scenario& scenario) {
              scenario.node.replica.write.commit_tick = tick;
              scenario.node.replica.write.max_parts_in_flight = 1;
            }) {}
};

class StaggeredTickTest : public ConfiguredTickFixture {
 protected:
  static constexpr Duration kTick = 60ms;
  StaggeredTickTest() : ConfiguredTickFixture(kTick, /*group_count=*/2) {}
};

TEST_F(StaggeredTickTest, GroupsTakeTurnsAndCommitOnceInEachTick) {
  // The nodes share a machine.
  for (Server& server : cluster_.GetServers()) server.process.SetWallClockError({});
  StartLoad();
  constexpr size_t kTickCount = 40;
  constexpr Duration kWindow = kTick / 4;
  request_counts_.clear();
  insert_commit_count_ = 0;
  size_t shared_window_count = 0;
  for (size_t index = 0; index < kTickCount * (kTick / kWindow); ++index) {
    const size_t old_count = request_counts_[kWriteMethod.id];
    world_.RunFor(kWindow);
    if (request_counts_[kWriteMethod.id] - old_count > kShardCount / 2) ++shared_window_count;
  }
  // A relay that pauses sends in another window.
  EXPECT_LE(shared_window_count, kTickCount / 10);
  EXPECT_GE(request_counts_[kRelayCommitMethod.id], kShardCount * kTickCount * 9 / 10);
  EXPECT_LE(request_counts_[kRelayCommitMethod.id] + insert_commit_count_,
            kShardCount * (kTickCount + 1));
  FinishLoad();
}

// The tick is shorter than a commit.
class DelayedTickTest : public ConfiguredTickFixture {
 protected:
  DelayedTickTest() : ConfiguredTickFixture(5ms, /*group_count=*/1) {}
};

TEST_F(DelayedTickTest, EachRequestGetsAPartOfItsOwn) {
  StartLoad();
  request_counts_.clear();
  world_.RunFor(3s);
  EXPECT_GT(request_counts_[kRelayCommitMethod.id], 400);
  EXPECT_LE(request_counts_[kWriteMethod.id], request_counts_[kRelayCommitMethod.id] * 5 / 4);
  FinishLoad();
}

TEST_F(DelayedTickTest, ShardWithoutQuorumDoesNotDelayTheTicksOfItsGroup) {
  load_shard_count_ = kShardCount - 1;
  StartLoad();
  const Latencies steady = MeasureLatencies(2s);
  GetReplica(kShardCount - 1, 1).process.Pause();
  GetReplica(kShardCount - 1, 2).process.Pause();
  std::vector<std::optional<WriteResult>> results(200);
  TaskScope writes;
  writes.Spawn(CallRepeatedly(cluster_.GetClientClock(), results.size(), [&](size_t index) {
    writes.Spawn(
        World::StoreResult(WriteRows(GetGateway(0), MakeRows(kShardCount)), results[index]));
  }));
  const Latencies latencies = MeasureLatencies(2s);
  EXPECT_LE(latencies.p50 / 1us, steady.p50 * 5 / 4 / 1us);
  EXPECT_LE(latencies.longest_wait / 1ms, 200);
  ASSERT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
}

enum class Fault : uint8_t { kCrash, kPause, kCutOff, kCutOffFromCoordinators, kRackPause };
constexpr auto kFaultNames = std::to_array<std::string_view>(
    {"Crash", "Pause", "CutOff", "CutOffFromCoordinators", "RackPause"});

class FailedRelayTest : public RelayFixture,
                        public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void SetFault(Fault fault, bool is_active) {
    Server& relay = GetRelay();
    if (fault == Fault::kCrash) {
      is_active ? relay.process.Crash() : cluster_.StartServer(relay);
    } else if (fault == Fault::kCutOff || fault == Fault::kCutOffFromCoordinators) {
      SetLinksCut(relay, is_active,
                  [&](Server& other) { return fault == Fault::kCutOff || !other.IsNode(); });
    } else {
      std::vector<Server*> servers = cluster_.GetCoordinators();
      servers.insert(servers.end(), cluster_.GetNodes().begin(),
                     cluster_.GetNodes().begin() + ptrdiff_t(scenario_.node_count));
      for (Server* server : servers) {
        if (fault == Fault::kPause ? server != &relay : server->rack != relay.rack) continue;
        is_active ? server->process.Pause() : server->process.Resume();
      }
    }
  }
};

TEST_P(FailedRelayTest, CostsHalfASecondAndNoCount) {
  const auto [fault, has_split] = GetParam();
  StartLoad();
  TaskScope split;
  if (has_split) split.Spawn(SplitFirstShard());
  EXPECT_LE(MeasureLatencies(world_.GetRandom().DrawDuration({20ms, 60ms})).longest_wait / 1ms,
            500);
  SetFault(Fault(fault), true);
  EXPECT_LE(MeasureLatencies(1500ms).longest_wait / 1ms, 500);
  request_counts_.clear();
  EXPECT_LE(MeasureLatencies(500ms).longest_wait / 1ms, 150);
  EXPECT_GT(request_counts_[kRelayWriteMethod.id], 120) << "no relay has taken over";
  SetFault(Fault(fault), false);
  EXPECT_LE(MeasureLatencies(3s).longest_wait / 1ms, 500);
  FinishLoad();
  EXPECT_EQ(GetNodeRouter(*GetGateway(0).node).GetTopology()->GetMessage().shards_size(),
            kShardCount + (has_split ? 1 : 0));
}

INSTANTIATE_TEST_SUITE_P(Faults, FailedRelayTest,
                         testing::Combine(testing::Range(0, int(kFaultNames.size())),
                                          testing::Bool()),
                         [](const auto& info) {
                           return fmt::format("{}{}", kFaultNames[std::get<0>(info.param)],
                                              std::get<1>(info.param) ? "DuringASplit" : "");
                         });

// As in a rolling upgrade, each successor is restarted right after it has taken over.
TEST_F(RelayTest, RollingRestartOfTheRelaysCostsAQuarterSecondAndNoCount) {
  StartLoad();
  for (const int replica_index : {2, 1, 0}) {
    Server& node = GetReplica(0, replica_index);
    std::optional<bool> has_stopped;
    TaskScope stop;
    stop.Spawn(World::StoreResult(SimulatedCluster::StopGracefully(node), has_stopped));
    while (!has_stopped) ASSERT_LE(MeasureLatencies(100ms).longest_wait / 1ms, 250);
    EXPECT_TRUE(*has_stopped);
    node.process.Crash();
    EXPECT_LE(MeasureLatencies(300ms).longest_wait / 1ms, 250);
    cluster_.StartServer(node);
    EXPECT_LE(MeasureLatencies(1500ms).longest_wait / 1ms, 250);
    ASSERT_THAT(cluster_.ListUnreadyNodes(), testing::IsEmpty());
  }
  FinishLoad();
}

using SlownessKind = std::pair<std::string_view, MachineSlowness>;
constexpr SlownessKind kSaturatedLink = {"Bandwidth", {.bytes_per_second = 2'500'000}};
constexpr auto kSlownessKinds = std::to_array<SlownessKind>({
    {"Delay20ms", {.send_delay = 20ms}},
    {"Delay100ms", {.send_delay = 100ms}},
    {"Loss", {.loss_probability = 0.03}},
    kSaturatedLink,
    {"Disk", {.sync_delay = 100ms}},
    {"Cpu", {.cpu_share = 1.0 / 7}},
});

class SlowRelayTest : public RelayFixture, public testing::WithParamInterface<SlownessKind> {};

TEST_P(SlowRelayTest, IsReplaced) {
  StartLoad();
  const Latencies steady = MeasureLatencies(5s);
  GetRelay().process.SetSlowness(GetParam().second);
  EXPECT_LE(MeasureLatencies(3s).longest_wait / 1ms, 500);
  const Latencies slow = MeasureLatencies(5s);
  EXPECT_LE(slow.longest_wait / 1ms, 500);
  EXPECT_LE(slow.p50 / 1us, steady.p50 * 5 / 4 / 1us);
  EXPECT_LE(slow.p99 / 1us, steady.p99 * 3 / 2 / 1us);
  FinishLoad();
}

INSTANTIATE_TEST_SUITE_P(Kinds, SlowRelayTest, testing::ValuesIn(kSlownessKinds),
                         [](const auto& info) { return std::string(info.param.first); });

// A fixture as a value, so that a test can run several.
class SlowRelaySplit : public RelayFixture {
 public:
  Duration MeasureLongestWait(const MachineSlowness& slowness) {
    StartLoad();
    TaskScope split;
    split.Spawn(SplitFirstShard());
    GetRelay().process.SetSlowness(slowness);
    const Duration longest_wait = MeasureLatencies(3s).longest_wait;
    FinishLoad();
    EXPECT_EQ(GetNodeRouter(*GetGateway(0).node).GetTopology()->GetMessage().shards_size(),
              kShardCount + 1);
    return longest_wait;
  }

 private:
  void TestBody() override {}
};

TEST(SlowRelaySplitTest, CostsHalfASecondAndNoCount) {
  for (const auto& [name, slowness] : kSlownessKinds) {
    if (name == kSaturatedLink.first) continue;  // See the next test.
    EXPECT_LE(SlowRelaySplit().MeasureLongestWait(slowness) / 1ms, 500) << name;
  }
}

// An expected failure: see docs/known-issues.md. About one seed in twelve exceeds the bound, and
// any change of timing selects other ones. The counts must be exact with each.
TEST(SlowRelaySplitTest, KnownIssueSaturatedLinkCostsOverHalfASecond) {
  const auto measure_wait = [](int seed) {
    GTEST_FLAG_SET(random_seed, seed);
    const Duration wait = SlowRelaySplit().MeasureLongestWait(kSaturatedLink.second);
    EXPECT_LE(wait / 1ms, 800) << "the documented bound, with seed " << seed;
    return wait;
  };
  for (const int seed : {65, 159}) measure_wait(seed);  // The slowest of 200 in release 4.0.0.
  constexpr int kSeedCount = 200;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    if (measure_wait(seed) > 500ms) return;
  }
  FAIL() << "no seed exceeds 500 ms: add kSaturatedLink to the previous test";
}

}  // namespace
}  // namespace waybill
