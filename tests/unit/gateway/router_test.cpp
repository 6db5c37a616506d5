#include "gateway/router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "rpc/rpc_server.h"
#include "simulation/world/world.h"
#include "unit/gateway/test_rows.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ClusterId kClusterId = 9;
constexpr size_t kShardCount = 4;
constexpr size_t kReplicaCount = 3;
constexpr int kShardShift = 62;

size_t GetShardIndex(uint64_t hash) { return hash >> kShardShift; }
HashRange GetShardRange(uint64_t index) {
  return {index << kShardShift, ((index + 1) << kShardShift) - 1};
}

std::vector<uint32_t> ListRowIndexes(std::string_view rows, size_t shard_index) {
  std::vector<uint32_t> indexes;
  const std::vector<RowView> views = SplitRows(rows);
  for (uint32_t index = 0; index < views.size(); ++index) {
    if (GetShardIndex(views[index].GetHash()) == shard_index) indexes.push_back(index);
  }
  return indexes;
}

// One replica. The replicas of a shard share their rows.
class FakeReplica {
 public:
  FakeReplica(SimulatedProcess& simulated_process, NodeId id, HashRange hash_range, RowSet& rows)
      : process(simulated_process),
        node_id(id),
        writer_node_id(id),
        range_(hash_range),
        rows_(rows) {
    server.emplace(process.GetRuntime());
    server->SetIdentity(kClusterId, node_id);
    AddMethod(kWriteMethod);
    AddMethod(kTimelineMethod);
    AddMethod(kLatestMethod);
    AddMethod(kCountMethod);
    AddMethod(kExportMethod);
    AddMethod(kListPartsMethod);
    WAYBILL_CHECK(server->Listen(GetAddress()).ok());
  }

  std::string GetAddress() const { return process.GetName() + ":1"; }
  void Crash() {
    server.reset();
    process.Crash();
  }

  SimulatedProcess& process;
  NodeId node_id;
  NodeId writer_node_id;
  Duration delay{};
  Status error;
  bool is_cold = false;
  bool has_backlog = true;
  size_t request_count = 0;
  size_t pending_count = 0;
  size_t max_pending_count = 0;
  size_t max_write_size = 0;
  std::optional<RpcServer> server;

 private:
  template <typename Request, typename Response>
  void AddMethod(Method<Request, Response> method) {
    server->AddMethod(method,
                      std::bind_front(&FakeReplica::HandleRequest<Request, Response>, this));
  }

  template <typename Request, typename Response>
  Task<StatusOr<Response>> HandleRequest(Request request) {
    ++request_count;
    max_pending_count = std::max(max_pending_count, ++pending_count);
    co_await SleepFor(process.GetRuntime().clock, delay);
    --pending_count;
    CO_RETURN_IF_ERROR(error);
    if constexpr (requires { request.options(); }) {
      if (is_cold && request.options().can_decline()) co_return absl::UnavailableError("cold");
    }
    if constexpr (requires { request.hash_range(); }) {
      EXPECT_TRUE(range_.Contains(FromProto(request.hash_range())));
    }
    Response response;
    FillResponse(request, response);
    co_return response;
  }

  void FillResponse(const proto::WriteRequest& request, proto::WriteResponse& response) {
    max_write_size = std::max(max_write_size, request.rows().size());
    const std::vector<RowView> rows = ParseRows(request.rows()).value();
    const size_t old_size = rows_.size();
    for (const RowView row : rows) {
      EXPECT_TRUE(FromProto(request.hash_range()).Contains(row.GetHash()));
      rows_.emplace(row.GetBytes());
    }
    response.set_inserted_count(rows_.size() - old_size);
    response.set_duplicate_count(rows.size() - response.inserted_count());
    response.set_version(100 - GetShardIndex(range_.first));
    response.set_writer_node_id(writer_node_id);
    if (!has_backlog) response.set_service_time_us(delay / 1us);
  }

  std::string FindRows(std::string_view shipment_id) const {
    EXPECT_TRUE(range_.Contains(HashShipmentId(shipment_id)));
    std::string rows;
    for (const std::string& row : rows_) {
      if (RowView(row.data()).GetShipmentId() == shipment_id) rows += row;
    }
    return rows;
  }

  void FillResponse(const proto::TimelineRequest& request, proto::TimelineResponse& response) {
    response.set_rows(FindRows(request.shipment_id()));
  }

  // Latest and export are answered a few rows at a time.
  void FillResponse(const proto::LatestRequest& request, proto::LatestResponse& response) {
    EXPECT_EQ(request.options().token_index(), 77);
    response.set_answered_count(std::min(request.shipment_ids_size(), 3));
    for (uint32_t index = 0; index < response.answered_count(); ++index) {
      *response.mutable_rows() += FindRows(request.shipment_ids(int(index)));
    }
  }

  void FillResponse(const proto::ExportRequest& request, proto::ExportResponse& response) {
    EXPECT_EQ(request.options().token_index(), 77);
    auto row = request.after_row().empty() ? rows_.begin() : rows_.upper_bound(request.after_row());
    for (int row_count = 0; row != rows_.end(); ++row) {
      if (!FromProto(request.hash_range()).Contains(RowView(row->data()).GetHash())) continue;
      *response.mutable_rows() += *row;
      if (++row_count < 7) continue;
      *response.mutable_next() = request;
      response.mutable_next()->set_after_row(*row);
      return;
    }
  }

  void FillResponse(const proto::CountRequest&, proto::CountResponse& response) {
    response.set_row_count(rows_.size());
  }

  void FillResponse(const proto::ListPartsRequest&, proto::ListPartsResponse& response) {
    response.add_parts()->set_path(process.GetName());
  }

  HashRange range_;
  RowSet& rows_;
};

class RouterTest : public testing::Test {
 protected:
  RouterTest() {
    message_.set_cluster_id(kClusterId);
    message_.set_cluster_version(kMinClusterVersion);
    for (size_t index = 0; index < kShardCount; ++index) {
      proto::Shard& shard = *message_.add_shards();
      shard.set_id(index + 1);
      ToProto(GetShardRange(index), shard.mutable_hash_range());
      for (size_t count = 0; count < kReplicaCount; ++count) {
        const NodeId id = replicas_.size() + 1;
        const FakeReplica& replica = replicas_.emplace_back(
            world_.AddProcess(fmt::format("node{}", id)), id, GetShardRange(index), rows_[index]);
        shard.add_replicas()->set_node_id(id);
        proto::Process& process = *message_.add_processes();
        process.set_id(id);
        process.set_name(replica.process.GetName());
        process.set_rpc_address(replica.GetAddress());
      }
    }
    PublishTopology();
    rpc_.SetCluster(kClusterId, kMinClusterVersion);
  }

  void PublishTopology() { topology_ = std::make_shared<Topology>(message_); }

  // Returns the request counts of the first shard's replicas, and resets them.
  std::vector<size_t> TakeRequestCounts() {
    std::vector<size_t> counts(kReplicaCount);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      counts[index] = std::exchange(replicas_[index].request_count, 0);
    }
    return counts;
  }

  // Applies to the replicas of the first shard.
  void SetErrors(const Status& error) {
    for (size_t index = 0; index < kReplicaCount; ++index) replicas_[index].error = error;
  }

  RowSet GetStoredRows() const {
    RowSet rows;
    for (const RowSet& shard_rows : rows_) rows.insert(shard_rows.begin(), shard_rows.end());
    return rows;
  }

  WriteResult WriteRows(const std::string& rows) { return RunTimed(router_.WriteRows(rows)); }

  void ExpectSaved(const std::string& rows) {
    const WriteResult result = WriteRows(rows);
    EXPECT_EQ(result.error, OkStatus());
    EXPECT_THAT(result.unsaved_indexes, IsEmpty());
    EXPECT_EQ(result.inserted_count + result.duplicate_count, SplitRows(rows).size());
    EXPECT_TRUE(GetStoredRows() == CollectRows(rows));
  }

  // Starts all writes in one event.
  std::vector<std::optional<WriteResult>> WriteConcurrently(
      const std::vector<std::string>& batches) {
    std::vector<std::optional<WriteResult>> results(batches.size());
    TaskScope writes;
    for (size_t index = 0; index < batches.size(); ++index) {
      writes.Spawn(World::StoreResult(router_.WriteRows(batches[index]), results[index]));
    }
    EXPECT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
    return results;
  }

  // For a shipment of the first shard.
  proto::TimelineRequest MakeTimelineRequest() const {
    proto::TimelineRequest request;
    request.set_shipment_id(std::to_string(ListRowIndexes(batch_, 0).front()));
    return request;
  }
  Status ReadTimeline() { return RunTimed(router_.ReadTimeline(MakeTimelineRequest())).status(); }

  // Sets elapsed_ to the simulated time that task took.
  template <typename Value>
  Value RunTimed(Task<Value> task) {
    const TimePoint start_time = runtime_.clock.GetTime();
    Value value = world_.RunTask(std::move(task));
    elapsed_ = runtime_.clock.GetTime() - start_time;
    return value;
  }

  World world_;
  std::array<RowSet, kShardCount> rows_;
  std::deque<FakeReplica> replicas_;
  proto::Topology message_;
  SharedTopology topology_;
  SimulatedProcess& gateway_ = world_.AddProcess("gateway");
  Runtime& runtime_ = gateway_.GetRuntime();
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  Signal topology_changed_;
  TopologyWatcher watcher_{runtime_.clock, topology_, topology_changed_, [] {}};
  Router router_{runtime_, rpc_, coordinators_, watcher_};
  const std::string batch_ = MakeRows(100);
  Duration elapsed_{};
};

TEST_F(RouterTest, WritesEachShardsRowsToItsFirstReplica) {
  WriteResult result = WriteRows(batch_);
  EXPECT_EQ(result.inserted_count, 100);
  EXPECT_EQ(result.token_index, 100);
  EXPECT_EQ(GetStoredRows(), CollectRows(batch_));
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 0, 0));

  result = WriteRows(MakeRows(130));
  EXPECT_EQ(result.inserted_count, 30);
  EXPECT_EQ(result.duplicate_count, 100);
  EXPECT_EQ(WriteRows("").error, OkStatus());
}

TEST_F(RouterTest, WritesFollowTheReplicaThatCommitted) {
  replicas_[0].writer_node_id = replicas_[2].node_id;
  ExpectSaved(batch_);
  ExpectSaved(batch_);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 0, 1));

  replicas_[2].error = absl::UnavailableError("no quorum");
  ExpectSaved(batch_);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 0, 1));
}

TEST_F(RouterTest, WriteFailsOverFromACrashedWriter) {
  ExpectSaved(batch_);
  replicas_[0].Crash();
  ExpectSaved(MakeRows(200));
  EXPECT_LT(elapsed_, 10ms);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 1, 0));
}

TEST_F(RouterTest, WriteFailsOverFromAPausedWriter) {
  ExpectSaved(batch_);
  replicas_[0].process.Pause();
  ExpectSaved(MakeRows(200));
  EXPECT_LT(elapsed_, 300ms);
  ExpectSaved(MakeRows(300));
  EXPECT_LT(elapsed_, 10ms);
}

TEST_F(RouterTest, SlowWriterIsNotAbandoned) {
  replicas_[0].delay = 2s;
  ExpectSaved(batch_);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 0, 0));
}

TEST_F(RouterTest, WriteSkipsAnUnregisteredNodeAndAWrongRecipient) {
  message_.mutable_processes(0)->clear_rpc_address();
  PublishTopology();
  replicas_[1].server->SetIdentity(kClusterId, 99);
  ExpectSaved(batch_);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, 0, 1));

  replicas_[2].server->SetIdentity(kClusterId + 1, 3);
  EXPECT_EQ(WriteRows(batch_).error.code(), StatusCode::kUnavailable);
}

TEST_F(RouterTest, RetriesUseTheNewestTopology) {
  for (int index = 0; index < 3; ++index) message_.mutable_processes(index)->clear_rpc_address();
  PublishTopology();
  const auto register_node = [this] {
    message_.mutable_processes(1)->set_rpc_address(replicas_[1].GetAddress());
    PublishTopology();
  };
  gateway_.PostEvent(register_node, 300ms);
  ExpectSaved(batch_);
}

TEST_F(RouterTest, ShortOutageIsInvisible) {
  SetErrors(absl::UnavailableError("no quorum"));
  gateway_.PostEvent([this] { SetErrors(OkStatus()); }, 600ms);
  ExpectSaved(batch_);
  EXPECT_LT(elapsed_, 660ms);

  SetErrors(absl::UnavailableError("catching up"));
  gateway_.PostEvent([this] { SetErrors(OkStatus()); }, 800ms);
  EXPECT_EQ(ReadTimeline(), OkStatus());
}

TEST_F(RouterTest, ShardWithoutQuorumFailsOnlyItsOwnRows) {
  replicas_[0].Crash();
  replicas_[1].Crash();
  replicas_[2].error = absl::UnavailableError("no quorum");
  gateway_.PostEvent([this] { EXPECT_EQ(rows_[3].size(), ListRowIndexes(batch_, 3).size()); },
                     10ms);

  const WriteResult result = WriteRows(batch_);
  EXPECT_EQ(result.error, absl::UnavailableError("shard 1: no quorum"));
  EXPECT_EQ(result.unsaved_indexes, ListRowIndexes(batch_, 0));
  EXPECT_EQ(result.inserted_count, 100 - result.unsaved_indexes.size());
  EXPECT_EQ(result.token_index, 99);
  EXPECT_GT(elapsed_, 700ms);
  EXPECT_LT(elapsed_, 850ms);
  EXPECT_LT(replicas_[2].request_count, 40);
}

TEST_F(RouterTest, OverloadAndInvalidWritesAreNotRetried) {
  for (const StatusCode code : {StatusCode::kResourceExhausted, StatusCode::kInvalidArgument}) {
    replicas_[0].error = Status(code, "refused");
    const WriteResult result = WriteRows(batch_);
    EXPECT_EQ(result.error.code(), code);
    EXPECT_EQ(result.unsaved_indexes, ListRowIndexes(batch_, 0));
    EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 0, 0));
  }
}

TEST_F(RouterTest, CongestedShardRefusesWholeBatchesBeyondItsWindow) {
  replicas_[0].delay = 300ms;
  ExpectSaved(batch_);
  replicas_[3].request_count = 0;
  // The first shard's share of large_batch exceeds its minimum window of 256 KiB.
  const std::string large_batch = MakeRows(2000, {.padding_size = 800});
  const std::string other_shard_row(
      SplitRows(batch_)[ListRowIndexes(batch_, 2).front()].GetBytes());
  const auto results =
      WriteConcurrently({batch_, large_batch, large_batch, batch_, other_shard_row});
  std::vector<bool> refusals;
  for (const auto& result : results) {
    refusals.push_back(result->was_refused);
    EXPECT_EQ(result->error.code(),
              result->was_refused ? StatusCode::kResourceExhausted : StatusCode::kOk);
    EXPECT_EQ(result->unsaved_indexes.size(), result->was_refused ? 2000 : 0);
  }
  EXPECT_EQ(std::ranges::count(refusals, true), 1);
  EXPECT_TRUE(refusals[1] || refusals[2]);
  EXPECT_EQ(replicas_[3].request_count, 3);

  replicas_[0].delay = 0s;
  world_.RunFor(WriteWindow::kCongestionDuration);
  for (const auto& result : WriteConcurrently({4, large_batch}))
    EXPECT_EQ(result->error, OkStatus());
}

TEST_F(RouterTest, CongestedBackfillDoesNotRefuseLiveBatches) {
  const std::string late_batch = MakeRows(2000, {.padding_size = 800});
  const std::string live_batch =
      MakeRows(2000, {.padding_size = 800, .time_us = kSimulatedEpochUs});
  replicas_[0].error = absl::ResourceExhaustedError("late events are waiting");
  EXPECT_FALSE(WriteRows(late_batch).error.ok());
  replicas_[0].error = OkStatus();
  replicas_[0].delay = 100ms;
  TaskScope writes;
  std::optional<WriteResult> waiting_result;
  writes.Spawn(World::StoreResult(router_.WriteRows(late_batch), waiting_result));
  world_.RunFor(10ms);

  EXPECT_TRUE(WriteRows(late_batch).was_refused);
  EXPECT_EQ(router_.GetWriteRouter().CheckSample(live_batch, kMiB), OkStatus());
  EXPECT_EQ(WriteRows(live_batch).error, OkStatus());
}

TEST_F(RouterTest, SlowCommitsWithoutABacklogAreNoCongestion) {
  replicas_[0].delay = 300ms;
  replicas_[0].has_backlog = false;
  ExpectSaved(batch_);
  for (const auto& result : WriteConcurrently({4, MakeRows(2000, {.padding_size = 800})}))
    EXPECT_EQ(result->error, OkStatus());
}

TEST_F(RouterTest, SampleIsRefusedUntilTheWindowIsReleased) {
  replicas_[0].delay = 300ms;
  ExpectSaved(batch_);
  const WriteRouter& writer = router_.GetWriteRouter();
  const std::string_view other_shard_row =
      SplitRows(batch_)[ListRowIndexes(batch_, 2).front()].GetBytes();
  std::optional<WriteResult> result;
  TaskScope writes;
  writes.Spawn(
      World::StoreResult(router_.WriteRows(MakeRows(2000, {.padding_size = 800})), result));
  world_.RunFor(100ms);
  EXPECT_EQ(writer.CheckSample(batch_, kMiB).code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(writer.CheckSample(batch_, 200 * kKiB), OkStatus());
  EXPECT_EQ(writer.CheckSample(other_shard_row, kMiB), OkStatus());
  writes.CancelTasks();
  EXPECT_EQ(writer.CheckSample(batch_, kMiB), OkStatus());
}

TEST_F(RouterTest, LingeringBatchesKeepTheirOwnCounts) {
  for (size_t round = 1; round <= 20; ++round) {
    std::vector<std::string> batches;
    batches.reserve(10);
    for (size_t index = 0; index < 10; ++index)
      batches.push_back(MakeRows(index + 1, {.padding_size = round}));
    size_t inserted_count = 0;
    const auto results = WriteConcurrently(batches);
    for (size_t index = 0; index < results.size(); ++index) {
      EXPECT_EQ(results[index]->inserted_count + results[index]->duplicate_count, index + 1);
      inserted_count += results[index]->inserted_count;
    }
    EXPECT_EQ(inserted_count, 10);
  }
}

TEST_F(RouterTest, ReplicasThatNeverReplyGiveRetryableErrors) {
  for (FakeReplica& replica : replicas_) replica.delay = 1h;
  const WriteResult result = WriteRows(batch_);
  EXPECT_TRUE(IsRetryable(result.error));
  EXPECT_EQ(result.unsaved_indexes.size(), 100);
  EXPECT_LT(elapsed_, 11s);
  EXPECT_TRUE(IsRetryable(ReadTimeline()));
  EXPECT_LT(elapsed_, 5s);
}

TEST_F(RouterTest, LargeBatchIsSentInBoundedPieces) {
  // The batch takes longer than the retry window, which progress must therefore extend.
  replicas_[0].delay = 450ms;
  gateway_.PostEvent([this] { SetErrors(absl::UnavailableError("failover")); }, 1300ms);
  gateway_.PostEvent([this] { SetErrors(OkStatus()); }, 1450ms);
  ExpectSaved(MakeRows(6000, {.padding_size = 10'000}));
  EXPECT_GT(elapsed_, 1450ms);
  EXPECT_EQ(replicas_[0].max_pending_count, WriteRouter::kMaxPiecesInFlight);
  EXPECT_LE(replicas_[0].max_write_size, PartitionedBatch::kMaxPieceBytes);
}

TEST_F(RouterTest, FailedShardOfALargeBatchReportsItsUnsentPieces) {
  replicas_[0].error = absl::ResourceExhaustedError("queue full");
  const std::string rows = MakeRows(4000, {.padding_size = 10'000});
  EXPECT_EQ(WriteRows(rows).unsaved_indexes, ListRowIndexes(rows, 0));
  EXPECT_LE(replicas_[0].request_count, WriteRouter::kMaxPiecesInFlight);
}

TEST_F(RouterTest, RowLargerThanAPieceIsSentAlone) {
  ExpectSaved(MakeRows(6, {.padding_size = 2 * kMiB}));
}

TEST_F(RouterTest, EveryRequestIsRetryableBeforeTheTopologyArrives) {
  topology_ = nullptr;
  const WriteResult result = WriteRows(MakeRows(3));
  EXPECT_THAT(result.unsaved_indexes, ElementsAre(0, 1, 2));
  for (const Status& status :
       {result.error, ReadTimeline(), RunTimed(router_.ReadLatestRows({})).status(),
        RunTimed(router_.CountRows({})).status(), RunTimed(router_.ReadExportPage({})).status(),
        RunTimed(router_.ListParts(1, "")).status()}) {
    EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  }
}

TEST_F(RouterTest, CancelledRequestsLeaveTheRouterUsable) {
  for (FakeReplica& replica : replicas_) replica.delay = 100ms;
  {
    std::optional<WriteResult> write;
    std::optional<StatusOr<proto::TimelineResponse>> timeline;
    std::optional<StatusOr<uint64_t>> count;
    TaskScope scope;
    scope.Spawn(World::StoreResult(router_.WriteRows(batch_), write));
    scope.Spawn(World::StoreResult(router_.ReadTimeline(MakeTimelineRequest()), timeline));
    scope.Spawn(World::StoreResult(router_.CountRows({}), count));
    world_.RunFor(50ms);
    EXPECT_FALSE(write || timeline || count);
  }
  ExpectSaved(batch_);
}

TEST_F(RouterTest, ReadsSpreadOverTheReachableReplicas) {
  for (int count = 0; count < 300; ++count) ASSERT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(),
              testing::Each(testing::AllOf(testing::Gt(70), testing::Lt(130))));
  replicas_[0].Crash();
  for (int count = 0; count < 300; ++count) ASSERT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, testing::Gt(120), testing::Gt(120)));
}

TEST_F(RouterTest, ReadsPreferTheLocalReplica) {
  ExpectSaved(batch_);
  TakeRequestCounts();
  router_.SetLocalNodeId(replicas_[1].node_id);
  const proto::TimelineRequest request = MakeTimelineRequest();
  for (int count = 0; count < 20; ++count) {
    const auto response = RunTimed(router_.ReadTimeline(request)).value();
    EXPECT_EQ(SplitRows(response.rows()).at(0).GetShipmentId(), request.shipment_id());
  }
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, 20, 0));
}

TEST_F(RouterTest, ReadTriesTheNextReplicaUnlessTheRequestIsAtFault) {
  router_.SetLocalNodeId(replicas_[0].node_id);
  for (const StatusCode code : {StatusCode::kUnavailable, StatusCode::kResourceExhausted,
                                StatusCode::kInternal, StatusCode::kFailedPrecondition}) {
    replicas_[0].error = replicas_[1].error = Status(code, "failed");
    EXPECT_EQ(ReadTimeline(), OkStatus());
  }
  TakeRequestCounts();
  for (const StatusCode code : {StatusCode::kInvalidArgument, StatusCode::kOutOfRange}) {
    replicas_[0].error = Status(code, "bad token");
    EXPECT_EQ(ReadTimeline(), replicas_[0].error);
    EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 0, 0));
  }
}

TEST_F(RouterTest, OnlyAReplicaWithAnAlternativeMayDeclineARead) {
  router_.SetLocalNodeId(replicas_[0].node_id);
  for (FakeReplica& replica : replicas_) replica.is_cold = true;
  EXPECT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 1, 1));

  replicas_[1].error = replicas_[2].error = absl::UnavailableError("catching up");
  EXPECT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(2, 1, 1));
}

TEST_F(RouterTest, ReadGivesUpWithARetryableError) {
  SetErrors(absl::DataLossError("corrupt"));
  EXPECT_EQ(ReadTimeline(), absl::UnavailableError("shard 1: corrupt"));
  EXPECT_GT(elapsed_, 900ms);
  EXPECT_LT(elapsed_, 1050ms);

  TakeRequestCounts();
  SetErrors(absl::ResourceExhaustedError("busy"));
  EXPECT_EQ(ReadTimeline().code(), StatusCode::kResourceExhausted);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 1, 1));
}

TEST_F(RouterTest, SlowPointReadIsHedgedOnce) {
  router_.SetLocalNodeId(replicas_[0].node_id);
  replicas_[0].process.Pause();
  replicas_[1].error = absl::UnavailableError("catching up");
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(ReadTimeline(), OkStatus());
    EXPECT_GE(elapsed_, ReplicaReader::kHedgeDelay);
    EXPECT_LT(elapsed_, ReplicaReader::kHedgeDelay + 5ms);
  }
}

TEST_F(RouterTest, HedgingStaysWithinItsBudget) {
  constexpr size_t kReadCount = 1000;
  for (FakeReplica& replica : replicas_) replica.delay = 40ms;
  for (size_t count = 0; count < kReadCount; ++count) ASSERT_EQ(ReadTimeline(), OkStatus());
  const std::vector<size_t> counts = TakeRequestCounts();
  const size_t hedge_count = std::reduce(counts.begin(), counts.end()) - kReadCount;
  EXPECT_GE(hedge_count, kReadCount / ReplicaReader::kReadsPerHedge);
  EXPECT_LE(hedge_count,
            kReadCount / ReplicaReader::kReadsPerHedge + ReplicaReader::kMaxHedgeBurst);
}

TEST_F(RouterTest, LatestAsksAgainForUnansweredShipments) {
  ExpectSaved(batch_);
  proto::LatestRequest request;
  request.mutable_options()->set_token_index(77);
  for (int index = 0; index < 120; ++index) request.add_shipment_ids(std::to_string(index));
  EXPECT_EQ(CollectRows(RunTimed(router_.ReadLatestRows(request)).value()), CollectRows(batch_));

  SetErrors(absl::UnavailableError("stale"));
  EXPECT_EQ(RunTimed(router_.ReadLatestRows(request)).status().code(), StatusCode::kUnavailable);
}

TEST_F(RouterTest, CountIsConcurrentAndExactOrAnError) {
  ExpectSaved(batch_);
  TakeRequestCounts();
  for (FakeReplica& replica : replicas_) replica.delay = 100ms;
  EXPECT_EQ(RunTimed(router_.CountRows({})).value(), 100);
  EXPECT_LT(elapsed_, 110ms);
  EXPECT_THAT(TakeRequestCounts(), testing::UnorderedElementsAre(1, 0, 0));

  for (size_t index = 0; index < kReplicaCount; ++index) replicas_[index].Crash();
  EXPECT_EQ(RunTimed(router_.CountRows({})).status().code(), StatusCode::kUnavailable);
}

TEST_F(RouterTest, ExportWalksTheHashRangeInOrderAcrossAFailover) {
  ExpectSaved(batch_);
  const HashRange middle{GetShardRange(0).last / 2,
                         GetShardRange(2).last - GetShardRange(0).last / 3};
  for (const HashRange range : {HashRange{}, middle}) {
    proto::ExportResponse response;
    response.mutable_next()->mutable_options()->set_token_index(77);
    if (range == middle) ToProto(range, response.mutable_next()->mutable_hash_range());
    std::string rows;
    for (size_t page = 0; response.has_next(); ++page) {
      if (page == 1 && range == middle) replicas_[kReplicaCount].Crash();
      response = RunTimed(router_.ReadExportPage(response.next())).value();
      rows += response.rows();
    }
    std::string expected;
    for (const std::string& row : GetStoredRows()) {
      if (range.Contains(RowView(row.data()).GetHash())) expected += row;
    }
    EXPECT_EQ(rows, expected);
  }
}

TEST_F(RouterTest, ListsPartsOfTheNamedNodeOrOfAnyReplica) {
  EXPECT_EQ(RunTimed(router_.ListParts(2, "node5")).value().parts(0).path(), "node5");
  EXPECT_THAT(RunTimed(router_.ListParts(2, "")).value().parts(0).path(),
              testing::AnyOf("node4", "node5", "node6"));
  EXPECT_EQ(RunTimed(router_.ListParts(9, "")).status().code(), StatusCode::kNotFound);
  EXPECT_THAT(RunTimed(router_.ListParts(2, "node1")).status().ToString(), HasSubstr("node1"));
  replicas_[4].Crash();
  EXPECT_EQ(RunTimed(router_.ListParts(2, "node5")).status().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace waybill
