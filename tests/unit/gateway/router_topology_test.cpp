// The router while shards split, merge and move, and each process learns of it at another time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "router/router.h"
#include "rpc/rpc_server.h"
#include "simulation/world/world.h"
#include "support/event_count.h"
#include "unit/gateway/test_rows.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kNodeCount = 6;
constexpr uint64_t kMiddleHash = uint64_t{1} << 63;
constexpr HashRange kLowerHalf{0, kMiddleHash - 1};
constexpr HashRange kUpperHalf{kMiddleHash, UINT64_MAX};

// Serves the hashes that its own topology assigns to it. All nodes share their rows.
class FakeNode {
 public:
  FakeNode(SimulatedProcess& process, NodeId node_id, RowSet& rows)
      : process_(process), node_id_(node_id), rows_(rows) {
    AddMethod(kWriteMethod);
    AddMethod(kTimelineMethod);
    AddMethod(kLatestMethod);
    AddMethod(kAggregateMethod);
    AddMethod(kExportMethod);
    WAYBILL_CHECK(server_->Listen(process.GetName() + ":1").ok());
  }

  void Crash() {
    server_.reset();
    process_.Crash();
  }

  SharedTopology topology;
  Duration delay{};
  Duration receipt_history{};
  HashRange failing_range = HashRange::MakeEmpty();
  size_t request_count = 0;

 private:
  template <typename Request, typename Response>
  void AddMethod(Method<Request, Response> method) {
    server_->AddMethod(method, std::bind_front(&FakeNode::HandleRequest<Request, Response>, this));
  }

  template <typename Request>
  static HashRange GetHashRange(const Request& request) {
    HashRange range = HashRange::MakeEmpty();
    if constexpr (requires { request.hash_range(); }) {
      range = FromProto(request.hash_range());
    } else if constexpr (requires { request.shipment_ids(); }) {
      for (const std::string& id : request.shipment_ids()) range.Include(HashShipmentId(id));
    } else {
      range.Include(HashShipmentId(request.shipment_id()));
    }
    return range;
  }

  template <typename Request, typename Response>
  Task<StatusOr<Response>> HandleRequest(Request request) {
    ++request_count;
    co_await SleepFor(process_.GetRuntime().clock, delay);
    const HashRange range = GetHashRange(request);
    const proto::Shard& shard = GetShardForHash(*topology, range.first);
    if (!FromProto(shard.hash_range()).Contains(range) || !FindAssignment(shard, node_id_)) {
      co_return MakeMisroutedError("no replica");
    }
    if (failing_range.Contains(range)) co_return absl::UnavailableError("no quorum");
    Response response;
    FillResponse(request, response);
    co_return response;
  }

  void FillResponse(const proto::WriteRequest& request, proto::WriteResponse& response) {
    EXPECT_FALSE(request.rows().empty());
    for (const RowView row : SplitRows(request.rows())) {
      EXPECT_TRUE(GetHashRange(request).Contains(row.GetHash()));
      if (rows_.emplace(row.GetBytes()).second) {
        response.set_inserted_count(response.inserted_count() + 1);
      } else {
        response.set_duplicate_count(response.duplicate_count() + 1);
      }
    }
    response.set_writer_node_id(node_id_);
    response.set_receipt_history_us(receipt_history / 1us);
  }

  std::string FindRow(std::string_view shipment_id) const {
    const auto row = std::ranges::find(rows_, shipment_id, [](const std::string& bytes) {
      return RowView(bytes.data()).GetShipmentId();
    });
    return row == rows_.end() ? "" : *row;
  }

  void FillResponse(const proto::TimelineRequest& request, proto::TimelineResponse& response) {
    response.set_rows(FindRow(request.shipment_id()));
  }

  // Latest and export are answered a few rows at a time.
  void FillResponse(const proto::LatestRequest& request, proto::LatestResponse& response) {
    response.set_answered_count(std::min(request.shipment_ids_size(), 7));
    for (int index = 0; index < int(response.answered_count()); ++index) {
      *response.mutable_rows() += FindRow(request.shipment_ids(index));
    }
  }

  void FillResponse(const proto::ExportRequest& request, proto::ExportResponse& response) {
    auto row = request.after_row().empty() ? rows_.begin() : rows_.upper_bound(request.after_row());
    for (int row_count = 0; row != rows_.end() && !response.has_next(); ++row) {
      const uint64_t hash = RowView(row->data()).GetHash();
      if (!GetHashRange(request).Contains(hash)) continue;
      *response.mutable_rows() += *row;
      if (++row_count < 7) continue;
      *response.mutable_next() = request;
      response.mutable_next()->set_after_row(*row);
      response.mutable_next()->mutable_hash_range()->set_first(hash);
    }
  }

  void FillResponse(const proto::AggregateRequest& request, proto::AggregateResponse& response) {
    response = MakeCountResponse(std::ranges::count_if(rows_, [&](const std::string& row) {
      return GetHashRange(request).Contains(RowView(row.data()).GetHash());
    }));
  }

  SimulatedProcess& process_;
  NodeId node_id_;
  RowSet& rows_;
  std::optional<RpcServer> server_{std::in_place, process_.GetRuntime()};
};

// The gateway has no periodic sync: it gets the newest topology only by asking for it.
class RouterTopologyTest : public testing::Test {
 protected:
  struct ShardPlan {
    HashRange hash_range;
    std::vector<NodeId> node_ids = {1, 2, 3};
  };

  RouterTopologyTest() {
    for (NodeId id = 1; id <= kNodeCount; ++id) {
      nodes_.emplace_back(world_.AddProcess(fmt::format("node{}", id)), id, rows_);
      proto::Process& process = *message_.add_processes();
      process.set_id(id);
      process.set_max_cluster_version(kMaxClusterVersion);
      process.set_rpc_address(fmt::format("node{}:1", id));
    }
    ReplaceShards({{}});
    UpdateGateway();
  }

  void PlanShards(const std::vector<ShardPlan>& plans) {
    message_.clear_shards();
    message_.set_version(message_.version() + 1);
    for (const ShardPlan& plan : plans) {
      proto::Shard& shard = *message_.add_shards();
      shard.set_id(++last_shard_id_);
      ToProto(plan.hash_range, shard.mutable_hash_range());
      for (const NodeId node_id : plan.node_ids) shard.add_replicas()->set_node_id(node_id);
    }
  }
  void ReplaceShards(const std::vector<ShardPlan>& plans) {
    PlanShards(plans);
    UpdateNodes();
  }
  void SplitShard() { ReplaceShards({{kLowerHalf}, {kUpperHalf}}); }

  void UpdateNodes() {
    for (FakeNode& node : nodes_) node.topology = std::make_shared<Topology>(message_);
  }
  void UpdateGateway() {
    if (topology_ != nullptr && topology_->GetVersion() == message_.version()) return;
    topology_ = std::make_shared<Topology>(message_);
    topology_changed_.NotifyAll();
  }
  void RequestTopology() {
    ++topology_request_count_;
    if (is_coordinator_up_) gateway_.PostEvent([this] { UpdateGateway(); }, 1ms);
  }

  std::vector<size_t> TakeRequestCounts() {
    std::vector<size_t> counts;
    counts.reserve(nodes_.size());
    for (FakeNode& node : nodes_) counts.push_back(std::exchange(node.request_count, 0));
    return counts;
  }

  void ExpectInserted(const std::string& rows) {
    const WriteResult result = world_.RunTask(router_.WriteRows(rows));
    EXPECT_EQ(result.error, OkStatus());
    EXPECT_THAT(result.unsaved_indexes, IsEmpty());
    EXPECT_EQ(result.inserted_count, SplitRows(rows).size());
    EXPECT_EQ(result.duplicate_count, 0);
  }

  // These expect the rows of MakeRows.
  void ExpectTimeline() {
    proto::TimelineRequest request;
    request.set_shipment_id("0");
    const auto response = world_.RunTask(router_.ReadTimeline(request));
    ASSERT_EQ(response.status(), OkStatus());
    EXPECT_EQ(response->rows(), MakeRows(1));
  }
  void ExpectLatest() {
    proto::LatestRequest request;
    for (size_t id = 0; id < rows_.size(); ++id) request.add_shipment_ids(std::to_string(id));
    const auto rows = world_.RunTask(router_.ReadLatestRows(request));
    ASSERT_EQ(rows.status(), OkStatus());
    EXPECT_EQ(CollectRows(*rows), rows_);
  }
  void ExpectCount() {
    EXPECT_EQ(world_.RunTask(CountEvents(router_, {})), StatusOr<uint64_t>(rows_.size()));
  }
  void ExpectExport() {
    std::string rows;
    for (std::optional<proto::ExportRequest> request(std::in_place); request;) {
      const auto page = world_.RunTask(router_.ReadExportPage(*request));
      ASSERT_EQ(page.status(), OkStatus());
      rows += page->rows();
      request = page->has_next() ? std::optional(page->next()) : std::nullopt;
    }
    EXPECT_EQ(rows, fmt::to_string(fmt::join(rows_, "")));
  }

  World world_;
  RowSet rows_;
  std::deque<FakeNode> nodes_;
  proto::Topology message_;
  ShardId last_shard_id_ = 0;
  bool is_coordinator_up_ = true;
  size_t topology_request_count_ = 0;
  SimulatedProcess& gateway_ = world_.AddProcess("gateway");
  Runtime& runtime_ = gateway_.GetRuntime();
  SharedTopology topology_;
  Signal topology_changed_;
  TopologyWatcher watcher_{runtime_.clock, topology_, topology_changed_,
                           [this] { RequestTopology(); }};
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  Router router_{runtime_, rpc_, coordinators_, watcher_};
};

TEST_F(RouterTopologyTest, WriteReachesBothSuccessorsConcurrentlyAfterOneRefusal) {
  SplitShard();
  nodes_[0].delay = 20ms;
  const TimePoint start_time = runtime_.clock.GetTime();
  ExpectInserted(MakeRows(100));
  EXPECT_LT(runtime_.clock.GetTime() - start_time, 3 * nodes_[0].delay);  // Simulated time.
  EXPECT_EQ(rows_, CollectRows(MakeRows(100)));
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(3, 0, 0, 0, 0, 0));
  EXPECT_EQ(topology_request_count_, 1);
}

// To the router, the stored rows may be those of its own first attempt.
class UncertainCountTest : public RouterTopologyTest {
 protected:
  UncertainCountTest() { ExpectInserted(MakeRows(100)); }

  void ExpectUncertainCount(size_t expected_count) {
    const WriteResult result = world_.RunTask(router_.WriteRows(MakeRows(100)));
    EXPECT_EQ(result.duplicate_count, 100);
    EXPECT_EQ(result.uncertain_count, expected_count);
  }
};

TEST_F(UncertainCountTest, SplitWithoutAReceiptLeavesTheDuplicatesUncertain) {
  nodes_[0].Crash();
  SplitShard();
  ExpectUncertainCount(100);
}

TEST_F(UncertainCountTest, SplitWithAReceiptHistoryConfirmsDuplicates) {
  for (FakeNode& node : nodes_) node.receipt_history = 1s;
  nodes_[0].Crash();
  SplitShard();
  ExpectUncertainCount(0);
}

TEST_F(UncertainCountTest, MovedShardLeavesOnlyARepeatedWriteUncertain) {
  ReplaceShards({{.node_ids = {4, 5, 6}}});
  ExpectUncertainCount(100);
  ExpectUncertainCount(0);
}

TEST_F(UncertainCountTest, MovedShardWithAReceiptHistoryConfirmsDuplicates) {
  for (FakeNode& node : nodes_) node.receipt_history = 1s;
  ReplaceShards({{.node_ids = {4, 5, 6}}});
  ExpectUncertainCount(0);
}

TEST_F(UncertainCountTest, FailedHalfOfASplitLeavesTheOtherUncertain) {
  nodes_[0].Crash();
  SplitShard();
  for (FakeNode& node : nodes_) node.failing_range = kUpperHalf;
  const WriteResult result = world_.RunTask(router_.WriteRows(MakeRows(100)));
  EXPECT_GT(result.uncertain_count, 0);
  EXPECT_EQ(result.uncertain_count + result.unsaved_indexes.size(), 100);
}

TEST_F(RouterTopologyTest, SuccessorWithoutRowsGetsNoWrite) {
  SplitShard();
  ExpectInserted(MakeRows(1));
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(2, 0, 0, 0, 0, 0));
}

TEST_F(RouterTopologyTest, SplitDuringALargeBatchKeepsItsCountsExact) {
  nodes_[0].delay = 200ms;
  gateway_.PostEvent([this] { SplitShard(); }, 350ms);
  ExpectInserted(MakeRows(120, {.padding_size = 100 * kKiB}));
  EXPECT_EQ(rows_.size(), 120);
  EXPECT_EQ(topology_->GetMessage().shards_size(), 2);
}

TEST_F(RouterTopologyTest, WriteThatIsRefusedAfterALongWaitStillReachesTheSuccessors) {
  nodes_[0].delay = 1500ms;
  SplitShard();
  ExpectInserted(MakeRows(100));
}

TEST_F(RouterTopologyTest, FailedSuccessorReportsOnlyItsOwnRows) {
  SplitShard();
  for (FakeNode& node : nodes_) node.failing_range = kUpperHalf;
  const std::string batch = MakeRows(100);
  std::vector<uint32_t> expected_indexes;
  for (uint32_t index = 0; const RowView row : SplitRows(batch)) {
    if (kUpperHalf.Contains(row.GetHash())) expected_indexes.push_back(index);
    ++index;
  }
  const WriteResult result = world_.RunTask(router_.WriteRows(batch));
  EXPECT_TRUE(IsRetryable(result.error));
  EXPECT_EQ(result.unsaved_indexes, expected_indexes);
  EXPECT_EQ(result.inserted_count, 100 - expected_indexes.size());
  EXPECT_EQ(rows_.size(), result.inserted_count);
}

TEST_F(RouterTopologyTest, RequestsWaitForNodesThatAreBehindAMerge) {
  SplitShard();
  PlanShards({{}});
  UpdateGateway();
  gateway_.PostEvent([this] { UpdateNodes(); }, 100ms);
  ExpectInserted(MakeRows(100));
  ExpectCount();
}

TEST_F(RouterTopologyTest, WriteTriesTheNextReplicaIfNoTopologyArrives) {
  is_coordinator_up_ = false;
  ReplaceShards({{.node_ids = {2, 3, 4}}});
  ExpectInserted(MakeRows(10));
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 1, 0, 0, 0, 0));
}

TEST_F(RouterTopologyTest, FindsAShardWhoseKnownReplicasAreAllGone) {
  ReplaceShards({{.node_ids = {4, 5}}});
  for (size_t index = 0; index < 3; ++index) nodes_[index].Crash();
  ExpectInserted(MakeRows(10));

  ReplaceShards({{.node_ids = {6}}});
  for (size_t index = 3; index < 5; ++index) nodes_[index].Crash();
  ExpectTimeline();
}

TEST_F(RouterTopologyTest, LastingMisroutingIsARetryableErrorAndItsRefreshesArePaced) {
  is_coordinator_up_ = false;
  SplitShard();
  const WriteResult result = world_.RunTask(router_.WriteRows(MakeRows(10)));
  EXPECT_TRUE(IsRetryable(result.error));
  EXPECT_EQ(result.unsaved_indexes.size(), 10);
  EXPECT_TRUE(IsRetryable(world_.RunTask(CountEvents(router_, {})).status()));
  EXPECT_GT(TakeRequestCounts().front(), 40);
  EXPECT_LT(topology_request_count_, 30);
}

TEST_F(RouterTopologyTest, SeedingReplicaIsSkippedAndLeavingOneComesLast) {
  PlanShards({{.node_ids = {1, 2, 3}}});
  message_.mutable_shards(0)->mutable_replicas(0)->set_state(proto::REPLICA_STATE_SEEDING);
  message_.mutable_shards(0)->mutable_replicas(1)->set_state(proto::REPLICA_STATE_LEAVING);
  UpdateGateway();
  router_.SetLocalNode(2);
  ExpectInserted(MakeRows(1));
  ExpectTimeline();
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, 0, 2, 0, 0, 0));

  // The leaving replica stays last even after it has committed.
  nodes_[2].failing_range = HashRange{};
  ExpectInserted(MakeRows(1, {.first_id = 1}));
  ExpectInserted(MakeRows(1, {.first_id = 2}));
  ExpectTimeline();
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, 3, 3, 0, 0, 0));
}

TEST_F(RouterTopologyTest, WriterHintsOutliveTheSplitOfAnotherShard) {
  ReplaceShards({{kLowerHalf}, {kUpperHalf, {4, 5, 6}}});
  UpdateGateway();
  nodes_[3].failing_range = HashRange{};
  ExpectInserted(MakeRows(100));
  TakeRequestCounts();

  const proto::Shard upper_shard = message_.shards(1);
  PlanShards({{{0, kMiddleHash / 2}, {3, 1, 2}}, {{kMiddleHash / 2 + 1, kLowerHalf.last}, {3, 1}}});
  *message_.add_shards() = upper_shard;
  UpdateNodes();
  UpdateGateway();
  ExpectInserted(MakeRows(100, {.first_id = 100}));
  ExpectInserted(MakeRows(100, {.first_id = 200}));
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, 0, 4, 0, 2, 0));
}

TEST_F(RouterTopologyTest, ForgetsOnlyTheAddressesThatLeftTheTopology) {
  nodes_[0].Crash();
  nodes_[1].Crash();
  ExpectInserted(MakeRows(1));
  ASSERT_FALSE(rpc_.IsReachable("node1:1"));
  message_.mutable_processes(0)->clear_rpc_address();
  ForgetDepartedPeers(*topology_, Topology(message_), rpc_);
  EXPECT_TRUE(rpc_.IsReachable("node1:1"));  // As is any unknown address.
  EXPECT_FALSE(rpc_.IsReachable("node2:1"));
}

class RandomTopologyTest : public RouterTopologyTest, public testing::WithParamInterface<int> {
 protected:
  // Replaces every shard, with cuts and nodes at random. Each node learns of it after its own
  // delay.
  void ChangeTopologyRepeatedly() {
    std::set<uint64_t> last_hashes = {UINT64_MAX};
    for (size_t count = random_() % 5; count > 0; --count) last_hashes.insert(random_());
    std::vector<ShardPlan> plans;
    std::vector<NodeId> node_ids = {1, 2, 3, 4, 5, 6};
    for (const uint64_t last : last_hashes) {
      std::ranges::shuffle(node_ids, random_);
      plans.push_back({{plans.empty() ? 0 : plans.back().hash_range.last + 1, last},
                       {node_ids.begin(), node_ids.begin() + 3}});
    }
    PlanShards(plans);
    for (FakeNode& node : nodes_) {
      node.delay = random_() % 5 * 1ms;
      gateway_.PostEvent([this, &node] { node.topology = std::make_shared<Topology>(message_); },
                         random_() % 10 * 1ms);
    }
    gateway_.PostEvent([this] { ChangeTopologyRepeatedly(); }, 5ms + random_() % 40 * 1ms);
  }

  std::mt19937_64 random_{uint64_t(GetParam())};
};

TEST_P(RandomTopologyTest, NoRowIsDroppedOrDoubled) {
  ChangeTopologyRepeatedly();
  for (size_t round = 1; round <= 10; ++round) {
    ExpectInserted(MakeRows(20, {.first_id = rows_.size()}));
    ASSERT_EQ(rows_.size(), 20 * round);
    ExpectCount();
    ExpectLatest();
    ExpectTimeline();
    ExpectExport();
  }
  EXPECT_GT(topology_request_count_, 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTopologyTest, testing::Range(0, 30));

}  // namespace
}  // namespace waybill
