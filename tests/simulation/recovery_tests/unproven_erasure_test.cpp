// The writer decides whether an erasure that may never have committed is stored.
#include "event/erasure.h"
#include "manifest/proto_conversion.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

using Response = StatusOr<proto::WriteResponse>;

proto::WriteRequest MakeEventRequest(std::string_view shipment_id, int64_t time_offset_us = 0) {
  proto::WriteRequest request;
  AppendRow({.shipment_id = shipment_id, .time_us = kSimulatedEpochUs + time_offset_us},
            *request.mutable_rows());
  return request;
}

// It covers the time offsets up to 10.
proto::WriteRequest MakeErasureRequest(std::string_view shipment_id) {
  proto::WriteRequest request;
  AppendErasureRow({.shipment_id = shipment_id, .time_range = {.last = kSimulatedEpochUs + 10}},
                   *request.mutable_rows());
  return request;
}

class UnprovenErasureTest : public OperationFixture {
 protected:
  UnprovenErasureTest()
      : OperationFixture([](Scenario& scenario) {
          scenario.node.replica.write.commit_tick = {};
          scenario.node.relay = {};
          scenario.node.replica.merge.insert_merge_delay = 1h;
          scenario.node.replica.merge.max_insert_merge_parts = 256;
        }) {
    StopLoad();
    RunFor(3s);
  }

  Task<Response> SendRequest(proto::WriteRequest request, Duration delay = 0s) {
    co_await SleepFor(cluster_.GetClientClock(), delay);
    ToProto(HashRange(), request.mutable_hash_range());
    co_return co_await rpc_.Call(kWriteMethod, {ListReplicas(0).front()->GetAddress()}, request,
                                 10s);
  }

  proto::WriteResponse WriteRows(proto::WriteRequest request) {
    return world_.RunTask(SendRequest(std::move(request))).value();
  }

  // Returns the reinsertion of an attempt that a rival writer builds on the current head.
  proto::WriteRequest MakeReinsertion(std::string_view shipment_id,
                                      proto::ErasureEvidence evidence) {
    proto::WriteRequest request = MakeErasureRequest(shipment_id);
    const proto::ManifestSnapshot manifest = FetchManifest();
    request.add_order_versions(manifest.head_order_version() + 1);
    request.add_commit_versions(std::max(manifest.version(), manifest.head_commit_version()) + 1);
    request.set_erasure_evidence(evidence);
    return request;
  }

  // second follows first after a random delay, so it finds first in any stage of its commit.
  std::pair<proto::WriteResponse, proto::WriteResponse> WriteConcurrently(
      proto::WriteRequest first, proto::WriteRequest second) {
    std::optional<Response> first_response;
    std::optional<Response> second_response;
    TaskScope writes;
    writes.Spawn(World::StoreResult(SendRequest(std::move(first)), first_response));
    const Duration delay = world_.GetRandom().DrawDuration({0ms, 10ms});
    writes.Spawn(World::StoreResult(SendRequest(std::move(second), delay), second_response));
    EXPECT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
    return {first_response.value().value(), second_response.value().value()};
  }

  proto::ManifestSnapshot FetchManifest() {
    proto::SyncRequest sync;
    sync.set_mode(proto::SYNC_MODE_IMMEDIATE);
    sync.add_cursors()->set_shard_id(topology_.shards(0).id());
    return world_.RunTask(coordinators_.Call(kSyncMethod, sync)).value().updates(0).snapshot();
  }

  void AcceptLossOfHead() {
    proto::AcceptLossRequest request;
    request.set_shard_id(topology_.shards(0).id());
    request.set_membership_version(topology_.shards(0).membership_version());
    *request.add_parts() = FetchManifest().head();
    ASSERT_EQ(world_.RunTask(coordinators_.Call(kAcceptLossMethod, request)).status(), OkStatus());
    RunFor(1s);
  }
};

TEST_P(UnprovenErasureTest, UndecidedErasureIsOmittedOnlyForALaterCoveredEvent) {
  for (const char* shipment_id : {"kept", "erased"}) WriteRows(MakeEventRequest(shipment_id));
  const auto omitted_request = MakeReinsertion("kept", proto::ERASURE_EVIDENCE_UNDECIDED);
  const auto stored_request = MakeReinsertion("erased", proto::ERASURE_EVIDENCE_UNDECIDED);
  WriteRows(MakeEventRequest("kept", 10));
  WriteRows(MakeEventRequest("erased", 11));
  EXPECT_EQ(WriteRows(omitted_request).omitted_erasure_count(), 1) << "a later event is erased";
  EXPECT_EQ(WriteRows(stored_request).inserted_count(), 1);
  EXPECT_EQ(WriteRows(stored_request).omitted_erasure_count(), 0);
  EXPECT_EQ(WriteRows(MakeEventRequest("kept")).erased_count(), 0);
  EXPECT_EQ(WriteRows(MakeEventRequest("erased")).erased_count(), 1);
}

TEST_P(UnprovenErasureTest, LaterEventNeedsNoCorrectClock) {
  WriteRows(MakeEventRequest("erased"));
  auto omitted_request = MakeReinsertion("kept", proto::ERASURE_EVIDENCE_UNDECIDED);
  auto stored_request = MakeReinsertion("erased", proto::ERASURE_EVIDENCE_UNDECIDED);
  for (proto::WriteRequest* request : {&omitted_request, &stored_request}) {
    request->set_order_versions(0, request->order_versions(0) + 1h / 1us);
  }
  WriteRows(MakeEventRequest("kept"));
  EXPECT_EQ(WriteRows(omitted_request).omitted_erasure_count(), 1) << "a later event is erased";
  EXPECT_EQ(WriteRows(stored_request).inserted_count(), 1);
}

TEST_P(UnprovenErasureTest, DecidedErasureIsStoredOnlyAfterALossOfErasures) {
  const auto omitted_request = MakeReinsertion("kept", proto::ERASURE_EVIDENCE_DECIDED);
  const auto stored_request = MakeReinsertion("erased", proto::ERASURE_EVIDENCE_DECIDED);
  WriteRows(MakeEventRequest("kept"));
  WriteRows(MakeEventRequest("lost"));
  AcceptLossOfHead();
  EXPECT_EQ(WriteRows(stored_request).omitted_erasure_count(), 1);
  WriteRows(MakeErasureRequest("lost"));
  AcceptLossOfHead();
  EXPECT_EQ(WriteRows(stored_request).inserted_count(), 1);
  EXPECT_EQ(WriteRows(omitted_request).omitted_erasure_count(), 1) << "a later event is erased";
  const auto later_request = MakeReinsertion("later", proto::ERASURE_EVIDENCE_DECIDED);
  EXPECT_EQ(WriteRows(later_request).omitted_erasure_count(), 1) << "it follows the loss";
}

TEST_P(UnprovenErasureTest, UndecidedErasureDoesNotPassAnEventInFlight) {
  for (int index = 0; index < 20; ++index) {
    const std::string shipment_id = fmt::format("E{}", index);
    const auto request = MakeReinsertion(shipment_id, proto::ERASURE_EVIDENCE_UNDECIDED);
    const auto [event, erasure] = WriteConcurrently(MakeEventRequest(shipment_id), request);
    EXPECT_EQ(event.inserted_count() + erasure.inserted_count(), 1) << "a later event is erased";
  }
}

// Such an event would keep an acknowledged erasure from being inserted again.
TEST_P(UnprovenErasureTest, NoCoveredEventFollowsACommittedErasure) {
  for (int index = 0; index < 20; ++index) {
    const std::string shipment_id = fmt::format("E{}", index);
    const auto [erasure, event] =
        WriteConcurrently(MakeErasureRequest(shipment_id), MakeEventRequest(shipment_id));
    EXPECT_TRUE(event.erased_count() == 1 || event.version() <= erasure.version())
        << "an event follows its erasure";
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnprovenErasureTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
