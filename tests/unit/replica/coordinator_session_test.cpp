// A node with two shards, and a coordinator that refuses what concerns the second.
#include "replica/peers/coordinator_session.h"

#include <gtest/gtest.h>

#include <deque>

#include "rpc/rpc_server.h"
#include "simulation/world/world.h"
#include "support/formats.h"
#include "unit/replica/test_rows.h"

namespace waybill {
namespace {

constexpr ShardId kRefusedShardId = 2;
constexpr LogIndex kShardVersion = 5;

class CoordinatorSessionTest : public testing::Test {
 protected:
  CoordinatorSessionTest() {
    proto::Topology message;
    message.set_cluster_version(kMinClusterVersion);
    for (const ShardId shard_id : {ShardId{1}, kRefusedShardId}) {
      proto::Shard& shard = *message.add_shards();
      shard.set_id(shard_id);
      shards_.emplace_back(context_, shard, shard_id, std::nullopt);
    }
    topology_ = std::make_shared<const Topology>(message);
    server_.AddMethod(kSyncMethod, std::bind_front(&CoordinatorSessionTest::HandleSync, this));
    server_.AddMethod(kCommitMethod, RefuseCommit);
    EXPECT_TRUE(server_.Listen("coordinator:1").ok());
    session_.Start();
  }

  Task<StatusOr<proto::SyncResponse>> HandleSync(proto::SyncRequest request) {
    ++request_count_;
    proto::SyncResponse response;
    response.set_is_current(true);
    for (const proto::ShardCursor& cursor : request.cursors()) {
      proto::ManifestUpdate& update = *response.add_updates();
      update.set_shard_id(cursor.shard_id());
      if (cursor.shard_id() == kRefusedShardId && cursor.version() == 0) {
        if (request.should_omit_large_updates()) continue;
        if (is_busy_) co_return absl::ResourceExhaustedError("busy with snapshots");
      }
      update.set_version(kShardVersion);
      update.mutable_snapshot()->set_version(kShardVersion);
    }
    co_return response;
  }

  static Task<StatusOr<proto::CommitResponse>> RefuseCommit(proto::CommitRequest) {
    co_return absl::ResourceExhaustedError("the shard has too many parts");
  }

  World world_;
  Runtime& runtime_ = world_.AddProcess("node").GetRuntime();
  RpcServer server_{world_.AddProcess("coordinator").GetRuntime()};
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  std::unique_ptr<PartStore> store_ =
      world_
          .RunTask(PartStore::Open(runtime_, "/data", kTestClusterId, kLatestFormats, {}, nullptr))
          .value();
  SharedTopology topology_;
  ReplicaOptions options_;
  NodeContext context_{runtime_, rpc_, *store_, topology_, options_, "/data", 1, 1};
  std::deque<ShardState> shards_;
  CoordinatorSession session_{
      context_, coordinators_, {.on_heartbeat = [](proto::SyncRequest&) {}}};
  bool is_busy_ = true;
  size_t request_count_ = 0;
};

TEST_F(CoordinatorSessionTest, RefusedSnapshotAffectsOnlyItsShard) {
  for (int step = 0; step < 10; ++step) {
    const TimePoint start_time = context_.GetTime();
    session_.RequestCurrentTime(start_time);
    world_.RunFor(100ms);
    EXPECT_GE(shards_[0].GetCurrentTime(), start_time);
    EXPECT_EQ(session_.GetLastError(), OkStatus());
  }
  EXPECT_EQ(shards_[1].GetVersion(), 0);
  EXPECT_LT(request_count_, 25);

  is_busy_ = false;
  world_.RunFor(1s);
  EXPECT_EQ(shards_[1].GetVersion(), kShardVersion);
}

TEST_F(CoordinatorSessionTest, RefusedCommitAffectsOnlyItsShard) {
  EXPECT_TRUE(IsRefusal(world_.RunTask(session_.SendCommit(shards_[1], {})).status()));
  EXPECT_EQ(session_.GetLastError(), OkStatus());
}

}  // namespace
}  // namespace waybill
