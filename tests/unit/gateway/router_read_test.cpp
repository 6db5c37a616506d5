#include "manifest/lookup_slices.h"
#include "support/event_count.h"
#include "unit/gateway/router_fixture.h"

namespace waybill {
namespace {

TEST_F(RouterTest, ReadsSpreadOverTheReachableReplicas) {
  for (int count = 0; count < 300; ++count) ASSERT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(),
              testing::Each(testing::AllOf(testing::Gt(70), testing::Lt(130))));
  replicas_[0].Crash();
  for (int count = 0; count < 300; ++count) ASSERT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, testing::Gt(120), testing::Gt(120)));
}

TEST_F(RouterTest, ReturnedReplicaIsAskedLastForTwoSeconds) {
  const auto read_for = [this](Duration duration) {
    for (int count = 0; count < duration / 10ms; ++count) {
      world_.RunFor(10ms);
      EXPECT_EQ(ReadTimeline(), OkStatus());
    }
    return TakeRequestCounts();
  };
  replicas_[0].process.Pause();
  read_for(1s);
  replicas_[0].process.Resume();
  read_for(100ms);
  EXPECT_LE(read_for(1s)[0], 2);  // The copies that measure its latency.
  replicas_[1].error = replicas_[2].error = absl::UnavailableError("failed");
  EXPECT_EQ(read_for(10ms)[0], 1);
  replicas_[1].error = replicas_[2].error = OkStatus();
  read_for(1s);
  EXPECT_GT(read_for(1s)[0], 15);
}

TEST_F(RouterTest, LookupGoesToTheReplicaOfItsSliceOrElseToAnyOther) {
  const auto count_requests = [this](size_t slice_index) {
    const HashRange slice = GetLookupSlice(GetShardRange(0), kReplicaCount, slice_index);
    for (int number = 0, count = 0; count < 200; ++number) {
      proto::TimelineRequest request;
      request.set_shipment_id(std::to_string(number));
      if (!slice.Contains(HashShipmentId(request.shipment_id()))) continue;
      EXPECT_EQ(RunTimed(router_.ReadTimeline(request)).status(), OkStatus());
      ++count;
    }
    return TakeRequestCounts();
  };
  EXPECT_THAT(count_requests(0), ElementsAre(200, 0, 0));
  EXPECT_THAT(count_requests(1), ElementsAre(0, 200, 0));
  EXPECT_THAT(count_requests(2), ElementsAre(0, 0, 200));
  replicas_[0].Crash();
  EXPECT_THAT(count_requests(0), ElementsAre(0, testing::Gt(70), testing::Gt(70)));
  EXPECT_THAT(count_requests(1), ElementsAre(0, 200, 0));
}

TEST_F(RouterTest, LocalLookupNeedsNoRpcAndIsHedged) {
  Future<StatusOr<proto::TimelineResponse>> result;
  router_.SetLocalNode(replicas_[0].node_id,
                       [&](const proto::TimelineRequest&, Duration) { return result.TakeValue(); });
  result.SetValue(proto::TimelineResponse());
  EXPECT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, 0, 0));

  result = {};
  EXPECT_EQ(ReadTimeline(), OkStatus());
  EXPECT_GE(elapsed_, ReplicaReader::kHedgeDelay);
  EXPECT_THAT(TakeRequestCounts(), testing::AnyOf(ElementsAre(0, 1, 0), ElementsAre(0, 0, 1)));
}

TEST_F(RouterTest, ReadsPreferTheLocalReplica) {
  ExpectSaved(batch_);
  TakeRequestCounts();
  router_.SetLocalNode(replicas_[1].node_id);
  const proto::TimelineRequest request = MakeTimelineRequest();
  for (int count = 0; count < 20; ++count) {
    const auto response = RunTimed(router_.ReadTimeline(request)).value();
    EXPECT_EQ(SplitRows(response.rows()).at(0).GetShipmentId(), request.shipment_id());
  }
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(0, 20, 0));
}

TEST_F(RouterTest, ReadTriesTheNextReplicaUnlessTheRequestIsAtFault) {
  router_.SetLocalNode(replicas_[0].node_id);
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

TEST_F(RouterTest, ReadsAvoidASlowReplicaUntilItIsFastAgain) {
  router_.SetLocalNode(replicas_[0].node_id);
  replicas_[0].delay = 5s;
  for (int count = 0; count < 1000; ++count) {
    ASSERT_EQ(ReadTimeline(), OkStatus());
    ASSERT_LT(elapsed_, ReplicaReader::kHedgeDelay + 5ms);
  }
  EXPECT_LT(TakeRequestCounts()[0], 20);

  replicas_[0].delay = {};
  world_.RunFor(LatencyEstimate::kLifetime);
  for (int count = 0; count < 20; ++count) ASSERT_EQ(ReadTimeline(), OkStatus());
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(20, 0, 0));
}

TEST_F(RouterTest, NoReadWaitsForTheTrialOfASlowReplica) {
  router_.SetLocalNode(replicas_[0].node_id);
  replicas_[0].delay = 5s;
  ASSERT_EQ(ReadTimeline(), OkStatus());
  const auto read_for = [this](Duration duration) {
    for (int count = 0; count < duration / 20ms; ++count) {
      world_.RunFor(20ms);
      ASSERT_EQ(ReadTimeline(), OkStatus());
      ASSERT_LT(elapsed_, ReplicaReader::kHedgeDelay);
    }
  };
  read_for(3 * LatencyEstimate::kLifetime);
  EXPECT_LE(TakeRequestCounts()[0], 11);

  replicas_[0].delay = {};
  read_for(2 * ReplicaReader::kProbeInterval);
  TakeRequestCounts();
  read_for(400ms);
  EXPECT_THAT(TakeRequestCounts(), ElementsAre(20, 0, 0));
}

TEST_F(RouterTest, EquallySlowReplicasGetAlmostNoHedges) {
  for (FakeReplica& replica : replicas_) replica.delay = 40ms;
  for (int count = 0; count < 1000; ++count) ASSERT_EQ(ReadTimeline(), OkStatus());
  const std::vector<size_t> counts = TakeRequestCounts();
  EXPECT_LT(std::reduce(counts.begin(), counts.end()), 1010);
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
  router_.SetLocalNode(replicas_[0].node_id);
  replicas_[0].process.Pause();
  replicas_[1].error = absl::UnavailableError("catching up");
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(ReadTimeline(), OkStatus());
    EXPECT_EQ(elapsed_ >= ReplicaReader::kHedgeDelay, count == 0);  // Later reads avoid it.
    EXPECT_LT(elapsed_, ReplicaReader::kHedgeDelay + 5ms);
  }
}

TEST_F(RouterTest, ExportPageOvertakesAStalledReplica) {
  router_.SetLocalNode(replicas_[0].node_id);
  replicas_[0].delay = 1h;
  proto::ExportRequest request;
  request.mutable_options()->set_token_index(77);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(RunTimed(router_.ReadExportPage(request)).status(), OkStatus());
    EXPECT_LT(elapsed_, count == 0 ? 3s : 1s);  // Later pages avoid it.
  }
}

TEST_F(RouterTest, HedgingStaysWithinItsBudget) {
  constexpr size_t kReadCount = 1000;
  for (FakeReplica& replica : replicas_) replica.delay = 40ms;
  for (size_t count = 0; count < kReadCount; ++count) {
    world_.RunFor(LatencyEstimate::kLifetime);  // So that each delay is unexpected.
    ASSERT_EQ(ReadTimeline(), OkStatus());
  }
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
  EXPECT_EQ(RunTimed(CountEvents(router_, {})).value(), 100);
  EXPECT_LT(elapsed_, 110ms);
  EXPECT_THAT(TakeRequestCounts(), testing::UnorderedElementsAre(1, 0, 0));

  for (size_t index = 0; index < kReplicaCount; ++index) replicas_[index].Crash();
  EXPECT_EQ(RunTimed(CountEvents(router_, {})).status().code(), StatusCode::kUnavailable);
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
