// When the nodes start their work for a purge of erased rows. All durations are simulated.
#include "query/index_status_method.h"
#include "router/erasure_methods.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class PurgeStartFixture : public OperationFixture {
 protected:
  explicit PurgeStartFixture(int shard_count)
      : OperationFixture([shard_count](Scenario& scenario) {
          scenario.shard_count = shard_count;
          scenario.node_count = 3 * shard_count;
          scenario.spare_node_count = 0;
          scenario.node.store = {};
          scenario.node.replica = {};
        }) {}

  // Returns how long one stage of a purge takes on node.
  Duration RunPurgeStage(const Server& node, uint64_t job_id, bool should_remove_copies) {
    proto::PurgeErasedRowsRequest request;
    request.set_job_id(job_id);
    request.set_should_remove_copies(should_remove_copies);
    const TimePoint start_time = clock_.GetTime();
    while (!CallNode(kPurgeErasedRowsMethod, node, request).value().activity().empty()) continue;
    return clock_.GetTime() - start_time;
  }

  Clock& clock_ = cluster_.GetClientClock();
};

class PurgeStartTest : public PurgeStartFixture {
 protected:
  PurgeStartTest() : PurgeStartFixture(/*shard_count=*/8) {}

  Duration MeasureSpread(uint64_t job_id) {
    std::vector<Duration> durations;
    for (const Server* node : cluster_.GetNodes()) {
      durations.push_back(RunPurgeStage(*node, job_id, /*should_remove_copies=*/false));
    }
    return std::ranges::max(durations) - std::ranges::min(durations);
  }
};

TEST_P(PurgeStartTest, OnlyNodesWithWritesStartInTurn) {
  RunFor(2s);
  EXPECT_GT(MeasureSpread(/*job_id=*/1), 1800ms);
  StopLoad();
  RunFor(30s);
  EXPECT_LT(MeasureSpread(/*job_id=*/2), 900ms);
}

class PurgeBesideIndexBackoffTest : public PurgeStartFixture {
 protected:
  PurgeBesideIndexBackoffTest() : PurgeStartFixture(/*shard_count=*/1) { StopLoad(); }

  void WriteOrders(int first_index) {
    std::string rows;
    for (int index = first_index; index < first_index + 100; ++index) {
      AppendRow({.shipment_id = fmt::format("B{}", index),
                 .time_us = kSimulatedEpochUs,
                 .presence_mask = kExtraFieldsBit,
                 .extra_fields = fmt::format(R"("order":{})", index)},
                rows);
    }
    const auto result = world_.RunTask(SimulatedCluster::CallNode<WriteResult>(
        node_, [rows](NodeProgram& program) { return program.WriteRows(rows); }));
    ASSERT_TRUE(result && result->error.ok());
  }

  proto::IndexStatusResponse::Index GetFieldIndexStatus() {
    return CallNode(kIndexStatusMethod, node_, {}).value().indexes(1);
  }

  Server& node_ = *cluster_.GetNodes().front();
};

TEST_P(PurgeBesideIndexBackoffTest, PurgeEndsTheBackoff) {
  proto::UpdateSettingsRequest request;
  request.mutable_changes()->mutable_indexed_fields()->add_names("order");
  ASSERT_EQ(world_.RunTask(coordinators_.Call(kUpdateSettingsMethod, request)).status(),
            OkStatus());
  for (const int first_index : {0, 100}) WriteOrders(first_index);
  RunFor(30s);
  ASSERT_GT(GetFieldIndexStatus().byte_count(), 0);
  // The reserve and 2.5 margins: the index stays, but does not grow.
  SimulatedDisk& disk = node_.process.GetDisk();
  disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + 176 * kMiB;
  RunFor(5s);
  for (const int first_index : {200, 300}) WriteOrders(first_index);
  RunFor(300s);
  ASSERT_THAT(GetFieldIndexStatus().error(), testing::HasSubstr("too little disk space"));

  for (const uint64_t job_id : {1, 2}) {
    EXPECT_LT(RunPurgeStage(node_, job_id, /*should_remove_copies=*/true), 20s);
    RunFor(100s);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PurgeStartTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, PurgeBesideIndexBackoffTest, testing::Values(1));

}  // namespace
}  // namespace waybill
