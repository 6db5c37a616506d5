#include "repair/row_search.h"

#include "simulation/cluster/server_program.h"
#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {
namespace {

using RowSearchTest = RecoveryFixture;

TEST_P(RowSearchTest, DownReplicaDelaysOnlyTheFirstSearch) {
  StopLoad();
  std::string row;
  AppendRow({.shipment_id = "S1", .time_us = kSimulatedEpochUs}, row);
  const size_t shard_index = Topology(topology_).GetShardIndex(RowView(row.data()).GetHash());
  const std::vector<Server*> replicas = ListReplicas(int(shard_index));
  StopServer(*replicas[0], CrashKind::kProcess);
  RunFor(5s);
  const auto search = [&] {
    const auto count = world_.RunTask(SimulatedCluster::CallNode<StatusOr<uint64_t>>(
        *replicas[1],
        [row](NodeProgram& program) { return CountMissingRows(GetNodeRouter(program), row); }));
    EXPECT_EQ(count.value().value_or(0), 1);
  };
  search();
  const Duration start_time = world_.GetElapsedTime();
  for (int index = 0; index < 20; ++index) search();
  EXPECT_LT(world_.GetElapsedTime() - start_time, 5s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RowSearchTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
