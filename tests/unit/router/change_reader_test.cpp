// The change reader against shards that each have one change of the greatest size.
#include "router/change_reader.h"

#include <gtest/gtest.h>

#include <set>

#include "event/event_limits.h"
#include "manifest/proto_conversion.h"
#include "query/change_page.h"
#include "query/query_limits.h"
#include "rpc/rpc_server.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

constexpr uint64_t kShardCount = 32;
constexpr uint64_t kShardWidth = UINT64_MAX / kShardCount + 1;

SharedTopology MakeTopology() {
  proto::Topology message;
  proto::Process& process = *message.add_processes();
  process.set_id(1);
  process.set_rpc_address("node:1");
  for (uint64_t index = 0; index < kShardCount; ++index) {
    proto::Shard& shard = *message.add_shards();
    shard.set_id(index + 1);
    ToProto(HashRange{index * kShardWidth, (index + 1) * kShardWidth - 1},
            shard.mutable_hash_range());
    shard.add_replicas()->set_node_id(1);
  }
  return std::make_shared<Topology>(message);
}

// The order version of the change is its shard's first hash.
Task<StatusOr<proto::ChangesResponse>> HandleChanges(proto::ChangesRequest request) {
  proto::ChangesResponse response;
  if (!request.position().has_version()) {
    response.mutable_rows()->resize(kMaxEventSize);
    response.add_order_versions(request.position().hash_range().first());
  }
  *response.mutable_next() = request.position();
  response.mutable_next()->mutable_version()->set_commit_version(1);
  co_return response;
}

class ChangeReaderTest : public testing::Test {
 protected:
  ChangeReaderTest() {
    server_.AddMethod(kChangesMethod, HandleChanges);
    WAYBILL_CHECK(server_.Listen("node:1").ok());
  }

  StatusOr<FeedPage> ReadPage(FeedCursor& cursor) {
    return world_.RunTask(change_reader_.ReadPage(cursor, 1000, /*is_strong=*/false));
  }

  World world_;
  RpcServer server_{world_.AddProcess("node").GetRuntime()};
  Runtime& runtime_ = world_.AddProcess("gateway").GetRuntime();
  SharedTopology topology_ = MakeTopology();
  Signal topology_changed_;
  TopologyWatcher watcher_{runtime_.clock, topology_, topology_changed_, [] {}};
  RpcClient rpc_{runtime_};
  ReplicaReader replica_reader_{runtime_, rpc_, watcher_};
  ChangeReader change_reader_{runtime_.clock, topology_, replica_reader_};
};

TEST_F(ChangeReaderTest, RepliesBeyondThePageSizeComeInLaterPages) {
  FeedCursor cursor = FeedCursor::MakeOldest({});
  std::set<uint64_t> changes;
  for (bool has_more = true; has_more;) {
    const FeedPage page = ReadPage(cursor).value();
    ASSERT_LE(page.byte_count, 2 * kMaxPageBytes);
    for (const auto& chunk : page.chunks)
      ASSERT_TRUE(changes.insert(chunk.order_versions(0)).second);
    has_more = page.has_more;
  }
  EXPECT_EQ(changes.size(), kShardCount);
}

TEST_F(ChangeReaderTest, PagesThatAreHeldShareOneMemoryBudget) {
  std::vector<FeedPage> pages;
  size_t byte_count = 0;
  FeedCursor cursor;
  while (true) {
    cursor = FeedCursor::MakeOldest({});
    StatusOr<FeedPage> page = ReadPage(cursor);
    if (absl::IsResourceExhausted(page.status())) break;
    byte_count += pages.emplace_back(std::move(page).value()).byte_count;
    ASSERT_LE(byte_count, 64 * kMiB);
  }
  pages.clear();
  EXPECT_GT(ReadPage(cursor).value().row_count, 0);
}

}  // namespace
}  // namespace waybill
