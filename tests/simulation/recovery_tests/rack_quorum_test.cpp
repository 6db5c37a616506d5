#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class RackQuorumTest : public OperationFixture {
 protected:
  Status AddReplicaBeside(const Server& node) {
    proto::OperationSpec spec;
    spec.set_kind(proto::OPERATION_KIND_ADD_REPLICA);
    spec.add_shard_ids(topology_.shards(0).id());
    spec.set_node_name(GetRackPeer(node).GetName());
    return world_.RunTask(RunOperation(spec));
  }
};

TEST_P(RackQuorumTest, ExtraReplicaDoesNotLetOneRackAcknowledge) {
  constexpr Duration kSyncDelay = 500ms;  // In simulated time.
  const std::vector<Server*> replicas = ListReplicas(0);
  Server& gateway = *replicas.front();
  ASSERT_EQ(AddReplicaBeside(gateway), OkStatus());
  StopLoad();
  RunFor(2s);
  for (Server* node : replicas) {
    if (node != &gateway) node->process.GetWorkerOptions().sync_delay = {kSyncDelay, kSyncDelay};
  }
  const TimePoint start_time = cluster_.GetClientClock().GetTime();
  ASSERT_TRUE(world_.RunTask(WriteEvents(gateway)));
  EXPECT_GE(cluster_.GetClientClock().GetTime() - start_time, kSyncDelay);

  // A vote's timeout does not waive the rule.
  constexpr Duration kLongSyncDelay = 2500ms;
  RunFor(2s);
  for (Server* node : replicas) {
    if (node == &gateway) continue;
    node->process.GetWorkerOptions().sync_delay = {kLongSyncDelay, kLongSyncDelay};
  }
  const TimePoint slow_time = cluster_.GetClientClock().GetTime();
  const bool is_saved = world_.RunTask(WriteEvents(gateway));
  EXPECT_TRUE(!is_saved || cluster_.GetClientClock().GetTime() - slow_time >= kLongSyncDelay);

  // Once the other racks' disks have failed their probes, no write waits for them.
  for (Server* node : replicas) {
    if (node != &gateway) node->process.GetWorkerOptions().sync_delay = {1h, 1h};
  }
  RunFor(15s);
  const TimePoint failure_time = cluster_.GetClientClock().GetTime();
  ASSERT_TRUE(world_.RunTask(WriteEvents(gateway)));
  EXPECT_LT(cluster_.GetClientClock().GetTime() - failure_time, kSyncDelay);
}

TEST_P(RackQuorumTest, SlowRacksHoldEveryPartWhenTheFastOneIsLost) {
  const std::vector<Server*> replicas = ListReplicas(0);
  ASSERT_EQ(AddReplicaBeside(*replicas[0]), OkStatus());
  for (const int index : {1, 2}) replicas[index]->process.SetSlowness({.send_delay = 300ms});
  RunFor(20s);
  ASSERT_TRUE(world_.RunTask(WriteEvents(*replicas[0])));

  StopServer(*replicas[0]);
  StopServer(GetRackPeer(*replicas[0]));
  for (const int index : {1, 2}) replicas[index]->process.SetSlowness({});
  RunFor(10s);
  EXPECT_EQ(CountEvents(*replicas[1], proto::CONSISTENCY_STRONG).status(), OkStatus());
}

TEST_P(RackQuorumTest, SlowLinksDoNotLetOneRackAcknowledge) {
  constexpr Duration kSendDelay = 300ms;  // In simulated time.
  const std::vector<Server*> replicas = ListReplicas(0);
  Server& gateway = *replicas.front();
  ASSERT_EQ(AddReplicaBeside(gateway), OkStatus());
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

TEST_P(RackQuorumTest, RacksWhoseHeartbeatsTimeOutStillCount) {
  const std::vector<Server*> replicas = ListReplicas(0);
  ASSERT_EQ(AddReplicaBeside(*replicas[0]), OkStatus());
  StopLoad();
  for (const int index : {1, 2}) replicas[index]->process.SetSlowness({.send_delay = 1200ms});
  RunFor(5s);
  const TimePoint start_time = cluster_.GetClientClock().GetTime();
  const bool is_saved = world_.RunTask(WriteEvents(*replicas[0]));
  EXPECT_TRUE(!is_saved || cluster_.GetClientClock().GetTime() - start_time >= 1200ms);

  for (const int index : {1, 2}) StopServer(*replicas[index]);
  RunFor(10s);
  EXPECT_TRUE(world_.RunTask(WriteEvents(*replicas[0])));
}

TEST_P(RackQuorumTest, RestartedRackWaitsForTheSlowOthers) {
  const std::vector<Server*> replicas = ListReplicas(0);
  ASSERT_EQ(AddReplicaBeside(*replicas[0]), OkStatus());
  StopLoad();
  for (Server* node : {replicas[0], &GetRackPeer(*replicas[0])}) StopServer(*node);
  for (const int index : {1, 2}) replicas[index]->process.SetSlowness({.send_delay = 1h});
  const TimePoint start_time = cluster_.GetClientClock().GetTime();
  for (Server* node : {replicas[0], &GetRackPeer(*replicas[0])}) StartServer(*node);
  for (int count = 0; count < 200 && !world_.RunTask(WriteEvents(*replicas[0])); ++count) {
    RunFor(100ms);
  }
  EXPECT_GE(cluster_.GetClientClock().GetTime() - start_time, 3s);
  EXPECT_TRUE(world_.RunTask(WriteEvents(*replicas[0])));
}

TEST_P(RackQuorumTest, SplitAndRestartDoNotWaitAgainForDeadRacks) {
  const std::vector<Server*> replicas = ListReplicas(0);
  ASSERT_EQ(AddReplicaBeside(*replicas[0]), OkStatus());
  StopLoad();
  for (const int index : {1, 2}) StopServer(*replicas[index]);
  RunFor(10s);
  const auto expect_quick_write = [&] {
    const TimePoint deadline = cluster_.GetClientClock().GetTime() + 1500ms;
    while (!world_.RunTask(WriteEvents(*replicas[0])) &&
           cluster_.GetClientClock().GetTime() < deadline) {
      RunFor(50ms);
    }
    EXPECT_LT(cluster_.GetClientClock().GetTime(), deadline);
  };
  ASSERT_EQ(world_.RunTask(SplitShard(0)), OkStatus());
  expect_quick_write();
  for (Server* node : {replicas[0], &GetRackPeer(*replicas[0])}) {
    StopServer(*node);
    StartServer(*node);
    RunFor(500ms);
  }
  expect_quick_write();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RackQuorumTest, testing::Range<uint64_t>(1, 4));

class TwoRackTest : public OperationFixture {
 protected:
  TwoRackTest() : OperationFixture([](Scenario& scenario) { scenario.rack_count = 2; }) {}

  bool HasLeavingReplica() {
    RefreshTopology();
    return std::ranges::count(topology_.shards(0).replicas(), proto::REPLICA_STATE_LEAVING,
                              &proto::ReplicaAssignment::state) > 0;
  }
};

TEST_P(TwoRackTest, DrainDoesNotMakeWritesWaitForTheOnlyReplicaOfARack) {
  constexpr Duration kSyncDelay = 2500ms;  // In simulated time.
  std::vector<Server*> replicas = ListReplicas(0);
  std::ranges::stable_sort(replicas, {}, [all = replicas](const Server* node) {
    return std::ranges::count(all, node->rack, &Server::rack);
  });
  ASSERT_NE(replicas[0]->rack, replicas[1]->rack);
  ASSERT_EQ(replicas[1]->rack, replicas[2]->rack);
  replicas[0]->process.GetWorkerOptions().sync_delay = {kSyncDelay, kSyncDelay};
  RunFor(10s);

  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_DRAIN_NODE);
  spec.set_node_name(replicas[2]->GetName());
  std::optional<Status> result;
  TaskScope operation;
  operation.Spawn(World::StoreResult(RunOperation(spec), result));
  int leaving_write_count = 0;
  for (int count = 0; !result; ++count) {
    ASSERT_LT(count, 2000) << "the drain does not finish";
    RunFor(50ms);
    if (!HasLeavingReplica()) continue;
    const TimePoint start_time = cluster_.GetClientClock().GetTime();
    ASSERT_TRUE(world_.RunTask(WriteEvents(*replicas[1])));
    // The first may queue behind a part from the short time with four active replicas.
    if (leaving_write_count++ == 0) continue;
    EXPECT_LT(cluster_.GetClientClock().GetTime() - start_time, kSyncDelay / 2);
  }
  EXPECT_EQ(*result, OkStatus());
  EXPECT_GT(leaving_write_count, 1);
  RefreshTopology();
  EXPECT_EQ(ListReplicas(0).size(), 3);
}

TEST_P(TwoRackTest, SlowOnlyReplicaOfARackDoesNotStopWritesBesideAFourthReplica) {
  const std::vector<Server*> replicas = ListReplicas(0);
  const auto count_in_rack = [&](const Server* node) {
    return std::ranges::count(replicas, node->rack, &Server::rack);
  };
  Server& single_node = **std::ranges::min_element(replicas, {}, count_in_rack);
  const auto spare = std::ranges::find_if(cluster_.GetNodes(), [&](const Server* node) {
    return node->rack != single_node.rack && std::ranges::count(replicas, node) == 0;
  });
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_ADD_REPLICA);
  spec.add_shard_ids(topology_.shards(0).id());
  spec.set_node_name((*spare)->GetName());
  ASSERT_EQ(world_.RunTask(RunOperation(spec)), OkStatus());
  StopLoad();
  single_node.process.SetSlowness({.send_delay = 1200ms});
  RunFor(20s);
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(world_.RunTask(WriteEvents(**spare)));
    RunFor(1s);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoRackTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
