// The counts of a write that is repeated after its first attempt has reached the writer.
#include <optional>
#include <string>
#include <vector>

#include "manifest/proto_conversion.h"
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

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedWriteCountTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
