#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

using RackQuorumTest = OperationFixture;

TEST_P(RackQuorumTest, ExtraReplicaDoesNotLetOneRackAcknowledge) {
  constexpr Duration kSyncDelay = 500ms;  // In simulated time.
  const std::vector<Server*> replicas = ListReplicas(0);
  Server& gateway = *replicas.front();
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_ADD_REPLICA);
  spec.add_shard_ids(topology_.shards(0).id());
  spec.set_node_name(GetRackPeer(gateway).GetName());
  ASSERT_EQ(world_.RunTask(RunOperation(spec)), OkStatus());
  StopLoad();
  RunFor(2s);
  for (Server* node : replicas) {
    if (node != &gateway) node->process.GetWorkerOptions().sync_delay = {kSyncDelay, kSyncDelay};
  }
  const TimePoint start_time = cluster_.GetClientClock().GetTime();
  ASSERT_TRUE(world_.RunTask(WriteEvents(gateway)));
  EXPECT_GE(cluster_.GetClientClock().GetTime() - start_time, kSyncDelay);

  // Once the other racks' disks have failed their probes, no write waits for them.
  for (Server* node : replicas) {
    if (node != &gateway) node->process.GetWorkerOptions().sync_delay = {1h, 1h};
  }
  RunFor(15s);
  const TimePoint failure_time = cluster_.GetClientClock().GetTime();
  ASSERT_TRUE(world_.RunTask(WriteEvents(gateway)));
  EXPECT_LT(cluster_.GetClientClock().GetTime() - failure_time, kSyncDelay);
}

TEST_P(RackQuorumTest, SlowLinksDoNotLetOneRackAcknowledge) {
  constexpr Duration kSendDelay = 300ms;  // In simulated time.
  const std::vector<Server*> replicas = ListReplicas(0);
  Server& gateway = *replicas.front();
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_ADD_REPLICA);
  spec.add_shard_ids(topology_.shards(0).id());
  spec.set_node_name(GetRackPeer(gateway).GetName());
  ASSERT_EQ(world_.RunTask(RunOperation(spec)), OkStatus());
  for (Server* node : replicas) {
    if (node != &gateway) node->process.SetSlowness({.send_delay = kSendDelay});
  }
  RunFor(15s);
  StopLoad();
  // The write must reach only the shard with the extra replica.
  const HashRange hash_range = FromProto(topology_.shards(0).hash_range());
  proto::WriteRequest request;
  ToProto(hash_range, request.mutable_hash_range());
  for (int index = 0; request.rows().empty(); ++index) {
    std::string row;
    AppendRow({.shipment_id = fmt::format("rack-{}", index), .time_us = kSimulatedEpochUs}, row);
    if (hash_range.Contains(RowView(row.data()).GetHash())) request.set_rows(row);
  }
  const TimePoint start_time = cluster_.GetClientClock().GetTime();
  ASSERT_EQ(CallNode(kWriteMethod, gateway, request).value().inserted_count(), 1);
  EXPECT_GE(cluster_.GetClientClock().GetTime() - start_time, kSendDelay);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RackQuorumTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
