// A loss is accepted between a write's duplicate check and its commit.
#include "manifest/proto_conversion.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class AcceptedLossTest : public OperationFixture {
 protected:
  AcceptedLossTest()
      : OperationFixture([](Scenario& scenario) {
          scenario.node.replica.write.group_interval = 500ms;
          scenario.node.replica.write.commit_tick = {};
          scenario.node.relay = {};
          scenario.node.replica.merge.insert_merge_delay = 1h;
          scenario.node.replica.merge.max_insert_merge_parts = 256;
        }) {
    StopLoad();
    RunFor(3s);
  }

  Task<StatusOr<proto::WriteResponse>> WriteRows(const std::vector<std::string>& shipment_ids) {
    proto::WriteRequest request;
    ToProto(HashRange(), request.mutable_hash_range());
    for (const std::string& id : shipment_ids) {
      AppendRow({.shipment_id = id, .time_us = kSimulatedEpochUs}, *request.mutable_rows());
    }
    return rpc_.Call(kWriteMethod, {ListReplicas(0).front()->GetAddress()}, request, 10s);
  }
};

TEST_P(AcceptedLossTest, ResendOfALostEventIsNoDuplicate) {
  ASSERT_EQ(world_.RunTask(WriteRows({"lost"})).status(), OkStatus());
  std::optional<StatusOr<proto::WriteResponse>> response;
  TaskScope write;
  write.Spawn(World::StoreResult(WriteRows({"lost", "new"}), response));
  RunFor(50ms);

  proto::SyncRequest sync;
  sync.set_mode(proto::SYNC_MODE_IMMEDIATE);
  sync.add_cursors()->set_shard_id(topology_.shards(0).id());
  const auto manifest = world_.RunTask(coordinators_.Call(kSyncMethod, sync));
  proto::AcceptLossRequest request;
  request.set_shard_id(topology_.shards(0).id());
  request.set_membership_version(topology_.shards(0).membership_version());
  *request.add_parts() = manifest.value().updates(0).snapshot().head();
  ASSERT_EQ(world_.RunTask(coordinators_.Call(kAcceptLossMethod, request)).status(), OkStatus());
  ASSERT_FALSE(response.has_value());
  ASSERT_TRUE(world_.RunUntil([&] { return response.has_value(); }));
  EXPECT_FALSE(response->ok() && (*response)->duplicate_count() > 0)
      << "a lost event is acknowledged";
}

INSTANTIATE_TEST_SUITE_P(Seeds, AcceptedLossTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
