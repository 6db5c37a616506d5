#include "support/event_count.h"
#include "unit/gateway/router_fixture.h"

namespace waybill {
namespace {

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

TEST_F(RouterTest, RepetitionWithARequestDigestReportsTheRowsOfTheFirstCall) {
  EXPECT_EQ(world_.RunTask(router_.WriteRows(batch_, {}, 1)).repeated_count, 0);
  EXPECT_EQ(world_.RunTask(router_.WriteRows(batch_, {}, 1)).repeated_count, 100);
  EXPECT_EQ(world_.RunTask(router_.WriteRows(batch_, {}, 2)).duplicate_count, 100);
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

TEST_F(RouterTest, RepeatedWriteIsUncertainUnlessTheReceiptHistoryCoversItsFirstAttempt) {
  ExpectSaved(batch_);
  for (FakeReplica& replica : replicas_) replica.receipt_history = 50ms;
  EXPECT_EQ(WriteRows(batch_).uncertain_count, 0);

  replicas_[0].process.Pause();
  const WriteResult result = WriteRows(batch_);
  EXPECT_EQ(result.duplicate_count, 100);
  EXPECT_EQ(result.uncertain_count, ListRowIndexes(batch_, 0).size());

  replicas_[1].error = absl::UnavailableError("no quorum");
  replicas_[2].receipt_history = 10s;
  EXPECT_EQ(WriteRows(batch_).uncertain_count, 0);
}

TEST_F(RouterTest, RequestDigestNeedsAReceiptOrAReceiptHistoryOfOverAMinute) {
  const auto write_rows = [this](uint64_t request_digest) {
    return world_.RunTask(router_.WriteRows(batch_, {}, request_digest));
  };
  replicas_[0].receipt_history = 1min;
  EXPECT_EQ(write_rows(1).inserted_count, 100);
  EXPECT_EQ(write_rows(1).uncertain_count, 0);
  EXPECT_EQ(write_rows(2).uncertain_count, ListRowIndexes(batch_, 0).size());
  replicas_[0].receipt_history = 90s;
  EXPECT_EQ(write_rows(2).uncertain_count, 0);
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

TEST_F(RouterTest, WriteSkipsAReplicaWhoseRpcServerIsSaturated) {
  replicas_[0].error = MakeSaturatedError("8192 requests");
  ExpectSaved(batch_);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 1, 0));
}

TEST_F(RouterTest, BatchIsNotRefusedBecauseOfItsOwnPieces) {
  replicas_[0].slot_count = 2;
  replicas_[0].delay = 1500ms;
  const WriteResult result = WriteRows(MakeRows(4000, {.padding_size = 7000}));
  EXPECT_EQ(result.error, OkStatus());
  EXPECT_EQ(result.inserted_count, 4000);
}

TEST_F(RouterTest, FullDisksRefuseABatchOnlyIfNoRowMayBeStored) {
  for (FakeReplica& replica : replicas_) {
    replica.error = MakeRefusal(ErrorReason::kDiskFull, "too few replicas of shard 1 have space");
  }
  EXPECT_TRUE(WriteRows(batch_).was_refused);
  replicas_[0].error = absl::UnavailableError("the commit timed out");
  const WriteResult result = WriteRows(batch_);
  EXPECT_FALSE(result.was_refused);
  EXPECT_EQ(result.unsaved_indexes.size(), 100);
}

TEST_F(RouterTest, FullQueuesRefuseABatchOnlyIfNoRowMayBeStored) {
  const auto is_refused = [this](const Status& error) {
    for (FakeReplica& replica : replicas_) replica.error = error;
    return WriteRows(batch_).was_refused;
  };
  const Status full_queue = MakeRefusal(ErrorReason::kOverloaded, "the queue is full");
  EXPECT_TRUE(is_refused(full_queue));
  EXPECT_TRUE(is_refused(MakeRefusal(ErrorReason::kMergeBacklog, "merges are behind")));
  EXPECT_FALSE(is_refused(AddContext(full_queue, "the previous writer may have stored the rows")));
  replicas_[0].error = OkStatus();
  replicas_[3].error = full_queue;
  EXPECT_FALSE(WriteRows(batch_).was_refused) << "the first shard has saved its rows";
}

TEST_F(RouterTest, NoAttemptOutlastsTheDeadline) {
  replicas_[0].delay = 1h;
  const WriteResult result =
      RunTimed(router_.WriteRows(batch_, {}, {}, runtime_.clock.GetTime() + 1s));
  EXPECT_EQ(result.error.code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(result.unsaved_indexes, ListRowIndexes(batch_, 0));
  EXPECT_LT(elapsed_, 1100ms);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(1, 0, 0));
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

TEST_F(RouterTest, PiecesOfOneShipmentAndTimeAreSentInTurn) {
  std::string rows;
  for (size_t index = 0; index < 9; ++index) {
    rows += MakeRows(
        1, {.first_id = ListRowIndexes(batch_, 0).front(), .padding_size = 400'000 + index});
  }
  replicas_[0].delay = 10ms;
  ExpectSaved(rows);
  EXPECT_EQ(replicas_[0].request_count, 5);
  EXPECT_EQ(replicas_[0].max_pending_count, 1);

  replicas_[0].error = absl::ResourceExhaustedError("queue full");
  EXPECT_EQ(WriteRows(rows).unsaved_indexes.size(), 9);
  EXPECT_EQ(replicas_[0].request_count, 6);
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
        RunTimed(CountEvents(router_, {})).status(), RunTimed(router_.ReadExportPage({})).status(),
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
    scope.Spawn(World::StoreResult(CountEvents(router_, {}), count));
    world_.RunFor(50ms);
    EXPECT_FALSE(write || timeline || count);
  }
  ExpectSaved(batch_);
}

}  // namespace
}  // namespace waybill
