// The counts of a write that is repeated after its first attempt has reached the writer.
#include <algorithm>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "manifest/proto_conversion.h"
#include "replica/write/write_receipts.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class RepeatedWriteCountTest : public OperationFixture {
 protected:
  RepeatedWriteCountTest() { StopLoad(); }

  Task<std::optional<WriteResult>> WriteRows(Server& gateway, int row_count) {
    std::string rows;
    for (int index = 0; index < row_count; ++index) {
      AppendRow({.shipment_id = fmt::format("W{}", index), .time_us = kSimulatedEpochUs}, rows);
    }
    return SimulatedCluster::CallNode<WriteResult>(
        gateway, [rows](NodeProgram& program) { return program.WriteRows(rows); });
  }

  Server& FindWriter() {
    const proto::ClusterStatusResponse status = world_.RunTask(FetchStatus());
    const Topology topology(status.topology());
    return cluster_.GetNode(topology.FindProcess(status.shards(0).writer_node_id())->name());
  }

  // The gateway loses the reply to its first attempt, and is paused until change_shards has ended.
  void ExpectExactCounts(Task<Status> change_shards) {
    Server& gateway = GetRackPeer(*ListReplicas(0).front());
    ASSERT_EQ(world_.RunTask(WriteRows(gateway, 10)).value().inserted_count, 10);
    NetworkHost& writer_host = FindWriter().process.GetNetworkHost();
    SimulatedNetwork::SetLinkCut(writer_host, gateway.process.GetNetworkHost(), true);
    std::optional<std::optional<WriteResult>> result;
    TaskScope write;
    write.Spawn(World::StoreResult(WriteRows(gateway, 40), result));
    RunFor(100ms);
    gateway.process.Pause();
    ASSERT_EQ(world_.RunTask(std::move(change_shards)), OkStatus());
    RunFor(1s);
    writer_host.ResetConnections();
    SimulatedNetwork::SetLinkCut(writer_host, gateway.process.GetNetworkHost(), false);
    RunFor(500ms);
    gateway.process.Resume();
    ASSERT_TRUE(world_.RunUntil([&] { return result.has_value(); }));
    const WriteResult& counts = result.value().value();
    ASSERT_EQ(counts.error, OkStatus());
    EXPECT_EQ(counts.inserted_count, 30);
    EXPECT_EQ(counts.duplicate_count, 10);
    EXPECT_EQ(counts.uncertain_count, 0);
  }

  // Writes the row with that number, and repeats the call at the replicas until one succeeds.
  proto::WriteResponse WriteRow(uint64_t number, uint64_t write_id) {
    const std::string shipment_id = fmt::format("W{}", number);
    const uint64_t hash = HashShipmentId(shipment_id);
    proto::WriteRequest request;
    ToProto(HashRange{hash, hash}, request.mutable_hash_range());
    request.set_write_id(write_id);
    AppendRow({.shipment_id = shipment_id, .time_us = kSimulatedEpochUs}, *request.mutable_rows());
    for (int round = 0; round < 100; ++round) {
      for (const Server* node : cluster_.GetNodes()) {
        if (auto response = CallNode(kWriteMethod, *node, request); response.ok()) return *response;
      }
      RunFor(200ms);
    }
    ADD_FAILURE() << "no replica has saved row " << number;
    return {};
  }
};

TEST_P(RepeatedWriteCountTest, SplitKeepsTheCounts) { ExpectExactCounts(SplitShard(0)); }

TEST_P(RepeatedWriteCountTest, ShardMergeKeepsTheCounts) {
  ASSERT_EQ(world_.RunTask(SplitShard(0)), OkStatus());
  RunFor(10s);
  ExpectExactCounts(MergeFirstShards());
}

TEST_P(RepeatedWriteCountTest, TwoAttemptsInOneCommitGroupBothReportTheRows) {
  const std::string address = FindWriter().GetAddress();
  std::vector<Task<StatusOr<proto::WriteResponse>>> calls;
  for (int index = 0; index < 20; ++index) {
    proto::WriteRequest request;
    ToProto(HashRange(), request.mutable_hash_range());
    request.set_write_id(1 + index / 2);
    AppendRow({.shipment_id = fmt::format("W{}", index / 2), .time_us = kSimulatedEpochUs},
              *request.mutable_rows());
    calls.push_back(rpc_.Call(kWriteMethod, {address}, request, 10s));
  }
  for (auto& call : calls) EXPECT_EQ(world_.RunTask(std::move(call)).value().inserted_count(), 1);
}

TEST_P(RepeatedWriteCountTest, ReceiptLastsForAGenerationAndTheHistoryEndsWithIt) {
  const auto start_generation = [this](uint64_t number) {
    RunFor(WriteReceipts::kGenerationDuration + 5s);  // Also by a slow clock.
    ASSERT_EQ(WriteRow(number, number).inserted_count(), 1);
  };
  ASSERT_EQ(WriteRow(1, 1).inserted_count(), 1);
  start_generation(2);
  EXPECT_EQ(WriteRow(1, 1).inserted_count(), 1);
  const Duration receipt_age = world_.GetElapsedTime();
  start_generation(3);
  const proto::WriteResponse response = WriteRow(1, 1);
  EXPECT_EQ(response.duplicate_count(), 1);
  EXPECT_GE(response.receipt_history_us() * 1us, WriteReceipts::kGenerationDuration);
  EXPECT_LT(response.receipt_history_us() * 1us,
            receipt_age + WriteReceipts::kGenerationDuration / 2);
}

TEST_P(RepeatedWriteCountTest, RepetitionFindsItsReceiptOrAShorterHistory) {
  std::mt19937_64 random(GetParam());
  std::vector<Duration> write_times;
  for (uint64_t number = 0; number < 12; ++number) {
    write_times.push_back(world_.GetElapsedTime());
    ASSERT_EQ(WriteRow(number, number + 1).inserted_count(), 1);
    RefreshTopology();
    std::vector<Server*> replicas = ListReplicas(0);
    std::ranges::shuffle(replicas, random);
    replicas.resize(1 + random() % replicas.size());
    if (const uint64_t fault = random() % 4; fault == 0) {
      ASSERT_EQ(world_.RunTask(topology_.shards_size() == 1 ? SplitShard(0) : MergeFirstShards()),
                OkStatus());
    } else if (fault == 1) {
      replicas[0]->process.Pause();
      WriteRow(100 + number, 100 + number);
      replicas[0]->process.Resume();
    } else {
      for (Server* replica : replicas) StopServer(*replica);
      for (Server* replica : replicas) StartServer(*replica);
    }
    RunFor(5s);
    for (uint64_t earlier_number = 0; earlier_number <= number; ++earlier_number) {
      const proto::WriteResponse response = WriteRow(earlier_number, earlier_number + 1);
      if (response.inserted_count() == 1) continue;
      const Duration age = world_.GetElapsedTime() - write_times[earlier_number];
      EXPECT_LT(response.receipt_history_us() * 1us, age + age / 100);  // A clock may be 1% fast.
    }
  }
}

TEST_P(RepeatedWriteCountTest, ReinsertedPartOfAnAttemptEndsTheHistory) {
  ASSERT_EQ(WriteRow(0, 2).inserted_count(), 1);
  RunFor(10s);
  Server& writer = FindWriter();
  for (Server* coordinator : cluster_.GetCoordinators()) StopServer(*coordinator);
  const Duration write_time = world_.GetElapsedTime();
  proto::WriteRequest request;
  ToProto(HashRange(), request.mutable_hash_range());
  request.set_write_id(1);
  AppendRow({.shipment_id = "W1", .time_us = kSimulatedEpochUs}, *request.mutable_rows());
  ASSERT_FALSE(CallNode(kWriteMethod, writer, request).ok());
  StopServer(writer);
  for (Server* coordinator : cluster_.GetCoordinators()) StartServer(*coordinator);
  RunFor(2s);
  const proto::WriteResponse response = WriteRow(1, 1);
  EXPECT_EQ(response.duplicate_count(), 1);
  EXPECT_LT(response.receipt_history_us() * 1us, world_.GetElapsedTime() - write_time);
}

TEST_P(RepeatedWriteCountTest, RepetitionWaitsForTheOnlyReplicaWithItsReceipt) {
  ASSERT_EQ(WriteRow(1, 1).inserted_count(), 1);
  const std::vector<Server*> replicas = ListReplicas(0);
  for (Server* replica : {replicas[0], replicas[1]}) {
    StopServer(*replica);
    StartServer(*replica);
    WaitUntilReady();
  }
  for (uint64_t number = 2; &FindWriter() != replicas[0] || number == 2; ++number) {
    ASSERT_LT(number, 100);
    WriteRow(number, number);
    RunFor(1s);
  }
  replicas[2]->process.Pause();
  world_.ScheduleAfter(30ms, [&] { replicas[2]->process.Resume(); });
  EXPECT_EQ(WriteRow(1, 1).inserted_count(), 1);
  RunFor(50ms);
}

// The writer gets the same conflict if its part has committed and was merged since.
TEST_P(RepeatedWriteCountTest, RefusalOfARequeuedWriteHasAnUnknownOutcome) {
  RunFor(1s);
  WriteRow(0, 1);
  Server& writer = FindWriter();
  std::vector<Server*> peers = ListReplicas(0);
  std::erase(peers, &writer);
  const auto set_coordinator_links_cut = [&](bool is_cut) {
    for (Server* coordinator : cluster_.GetCoordinators()) {
      SimulatedNetwork::SetLinkCut(writer.process.GetNetworkHost(),
                                   coordinator->process.GetNetworkHost(), is_cut);
    }
  };
  proto::WriteRequest request;
  ToProto(HashRange(), request.mutable_hash_range());
  AppendRow({.shipment_id = "W1", .time_us = kSimulatedEpochUs}, *request.mutable_rows());
  RpcClient local_rpc(writer.process.GetRuntime());  // It is paused with the writer.
  std::optional<StatusOr<proto::WriteResponse>> result;
  TaskScope write;
  set_coordinator_links_cut(true);
  write.Spawn(World::StoreResult(local_rpc.Call(kWriteMethod, {writer.GetAddress()}, request, 10s),
                                 result));
  RunFor(50ms);
  writer.process.Pause();
  while (!world_.RunTask(WriteEvents(*peers[0]))) RunFor(100ms);
  for (Server* peer : peers) peer->process.GetDisk().GetOptions().capacity_bytes = 1;
  RunFor(1s);
  set_coordinator_links_cut(false);
  writer.process.ResumeWithStoppedClock();  // So that the write does not time out.
  ASSERT_TRUE(world_.RunUntil([&] { return result.has_value(); }));
  EXPECT_NE(GetWriteOutcome(result->status()), WriteOutcome::kNotApplied)
      << "a batch that may be stored is refused";
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedWriteCountTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
