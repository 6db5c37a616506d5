// Index builds and feed consumers on nodes that are short of CPU time, and seeding beside a slow
// log. All durations are simulated.
#include <ranges>

#include "query/index_status_method.h"
#include "router/erasure_methods.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

void AdjustScenario(Scenario& scenario) {
  scenario.shard_count = 1;
  scenario.node_count = 3;
  scenario.spare_node_count = 0;
  scenario.node.store = {};
  scenario.node.replica = {};
}

class BackgroundWorkTest : public OperationFixture {
 protected:
  BackgroundWorkTest() : OperationFixture(AdjustScenario) { StopLoad(); }

  // Each has value_count distinct values in its field "order".
  void WriteOrders(int row_count, int value_count) {
    std::string rows;
    for (int index = 0; index < row_count; ++index) {
      const auto values = std::views::iota(index * value_count, (index + 1) * value_count);
      AppendRow({.shipment_id = fmt::format("B{}", index),
                 .time_us = kSimulatedEpochUs,
                 .presence_mask = kExtraFieldsBit,
                 .extra_fields = fmt::format(R"("order":[{}])", fmt::join(values, ","))},
                rows);
    }
    WriteRows(rows);
  }

  void WriteRows(const std::string& rows) {
    const auto result = world_.RunTask(SimulatedCluster::CallNode<WriteResult>(
        node_, [rows](NodeProgram& program) { return program.WriteRows(rows); }));
    ASSERT_TRUE(result && result->error.ok());
  }

  // Makes the event loop of node_ late by 2 ms on average, beside a stream of writes.
  void StartContention() {
    delays_.Spawn(DelayNode());
    writers_.Spawn(WriteContinuously());
    RunFor(3s);
  }

  void AddFieldIndex() {
    proto::UpdateSettingsRequest request;
    request.mutable_changes()->mutable_indexed_fields()->add_names("order");
    ASSERT_EQ(world_.RunTask(coordinators_.Call(kUpdateSettingsMethod, request)).status(),
              OkStatus());
  }

  bool IsFieldIndexBuilt() {
    const auto response = CallNode(kIndexStatusMethod, node_, {});
    return response.ok() && response->indexes_size() == 2 && response->indexes(1).is_built();
  }

  // Returns how many pages consumer_count consumers read in 2 s.
  int CountPages(int consumer_count, TimePoint deadline = TimePoint::max()) {
    const auto page_count = std::make_shared<int>(0);
    TaskScope consumers;
    for (int index = 0; index < consumer_count; ++index)
      consumers.Spawn(ReadPages(page_count, deadline));
    RunFor(2s);
    return *page_count;
  }

  Task<> WriteBatches(int batch_row_count, Duration interval, int& row_count) {
    for (TaskScope writes;; co_await SleepFor(clock_, interval)) {
      std::string rows;
      for (int index = 0; index < batch_row_count; ++index) {
        AppendRow({.shipment_id = fmt::format("C{}", ++row_count), .time_us = kSimulatedEpochUs},
                  rows);
      }
      writes.Spawn(SendRows(std::move(rows)));
    }
  }

  // Adds the changes that it reads to row_count.
  Task<> FollowFeed(std::shared_ptr<int> row_count) {
    for (const auto cursor = std::make_shared<FeedCursor>(FeedCursor::MakeOldest({}));;) {
      const auto count = co_await SimulatedCluster::CallNode<int>(
          node_, [cursor](NodeProgram& program) { return ReadNextPage(program, cursor); });
      *row_count += count.value();
    }
  }

  Server& node_ = *cluster_.GetNodes().front();
  TaskScope writers_;

 private:
  Task<> DelayNode() {
    while (true) {
      node_.process.Pause();
      co_await SleepFor(clock_, 5700us);
      node_.process.Resume();
      co_await SleepFor(clock_, 2ms);
    }
  }

  Task<> WriteContinuously() {
    while (true) {
      co_await WriteEvents(*cluster_.GetNodes().back());
      co_await SleepFor(clock_, 50ms);
    }
  }

  Task<> SendRows(std::string rows) {
    co_await SimulatedCluster::CallNode<WriteResult>(
        *cluster_.GetNodes().back(),
        [rows](NodeProgram& program) { return program.WriteRows(rows); });
  }

  static Task<int> ReadNextPage(NodeProgram& program, std::shared_ptr<FeedCursor> cursor) {
    TimePoint start_time;
    const auto page = co_await GetNodeRouter(program).GetChangeReader().ReadPacedPage(
        *cursor, 500, /*is_strong=*/false, TimePoint::max(), start_time);
    co_return page.ok() ? int(page->row_count) : 0;
  }

  static Task<Status> ReadFirstPage(NodeProgram& program, TimePoint deadline) {
    FeedCursor cursor = FeedCursor::MakeOldest({});
    TimePoint start_time;
    co_return (co_await GetNodeRouter(program).GetChangeReader().ReadPacedPage(
                   cursor, 1000, /*is_strong=*/false, deadline, start_time))
        .status();
  }

  Task<> ReadPages(std::shared_ptr<int> page_count, TimePoint deadline) {
    while (true) {
      const auto status = co_await SimulatedCluster::CallNode<Status>(
          node_, [deadline](NodeProgram& program) { return ReadFirstPage(program, deadline); });
      *page_count += status && status->ok();
      co_await SleepFor(clock_, 20ms);
    }
  }

  Clock& clock_ = cluster_.GetClientClock();
  TaskScope delays_;
};

TEST_P(BackgroundWorkTest, IndexBuildYieldsToWrites) {
  WriteOrders(4000, 200);
  RunFor(5s);  // An index covers only merged parts.
  StartContention();
  AddFieldIndex();
  RunFor(3s);
  EXPECT_FALSE(IsFieldIndexBuilt());
  writers_.CancelTasks();
  RunFor(5s);
  EXPECT_TRUE(IsFieldIndexBuilt());
}

// The build pins a part that the purge has replaced.
TEST_P(BackgroundWorkTest, PurgeReportsNoStallWhileAnIndexBuildYields) {
  WriteOrders(4000, 350);
  RunFor(5s);
  StartContention();
  std::string erasure_row;
  AppendErasureRow({.shipment_id = "B7", .time_range = {.last = kSimulatedEpochUs}}, erasure_row);
  WriteRows(erasure_row);
  RunFor(2s);
  AddFieldIndex();
  RunFor(500ms);
  proto::PurgeErasedRowsRequest request;
  request.set_job_id(1);
  for (bool is_rewritten = false; !is_rewritten;) {
    is_rewritten = true;
    for (Server* node : cluster_.GetNodes()) {
      is_rewritten &= CallNode(kPurgeErasedRowsMethod, *node, request).value().activity().empty();
    }
  }
  request.set_should_remove_copies(true);
  const auto response = CallNode(kPurgeErasedRowsMethod, node_, request).value();
  EXPECT_THAT(response.activity(), testing::HasSubstr("unlisted parts"));
  EXPECT_LT(response.stall_duration_ms(), 500);
}

TEST_P(BackgroundWorkTest, FeedYieldsToWrites) {
  WriteOrders(1000, 1);
  StartContention();
  const int paced_count = CountPages(8);
  EXPECT_GE(paced_count, 10);
  writers_.CancelTasks();
  RunFor(3s);
  EXPECT_GE(CountPages(8), 2 * paced_count);
}

TEST_P(BackgroundWorkTest, ConsumerGetsItsPageAtTheDeadline) {
  WriteOrders(1000, 1);
  StartContention();
  const int paced_count = CountPages(8);
  EXPECT_GE(CountPages(8, /*deadline=*/TimePoint::min()), 2 * paced_count);
}

TEST_P(BackgroundWorkTest, ConsumerKeepsUpWithTheWrites) {
  StartContention();
  int written_count = 0;
  const auto read_count = std::make_shared<int>(0);
  TaskScope load;
  load.Spawn(WriteBatches(1000, 50ms, written_count));
  RunFor(2s);
  load.Spawn(FollowFeed(read_count));
  RunFor(8s);
  EXPECT_GE(*read_count, written_count * 9 / 10);
}

class SeedingBesideLogTest : public OperationFixture {
 protected:
  SeedingBesideLogTest()
      : OperationFixture([](Scenario& scenario) {
          scenario.node.store = {};
          scenario.node.replica = {};
          scenario.node.replica.fetch_chunk_bytes = 16 * kKiB;
          scenario.log = {};
        }) {}

  // Random bytes, which no merge compresses.
  void WriteMebibyte() {
    std::string rows;
    while (rows.size() < kMiB) {
      std::string event_id;
      while (event_id.size() < 1000) event_id += fmt::to_string(world_.GetRandom().DrawBits());
      AppendRow({.shipment_id = event_id.substr(0, 20),
                 .time_us = kSimulatedEpochUs - kMicrosecondsPerDay,
                 .presence_mask = GetStringFieldBit(0),
                 .strings = {event_id}},
                rows);
    }
    for (const RowView row : SplitRows(rows)) sent_rows_.emplace(row.GetBytes());
    const auto result = world_.RunTask(SimulatedCluster::CallNode<WriteResult>(
        DrawRunningNode(), [rows](NodeProgram& program) { return program.WriteRows(rows); }));
    ASSERT_TRUE(result && result->error.ok());
  }

  Task<> StartReplacement(const Server& node) { EXPECT_EQ(co_await ReplaceNode(node), OkStatus()); }

  // In bytes a second, once the donors' rates have settled.
  uint64_t MeasureCopyRate() {
    RunFor(4s);
    const uint64_t earlier_byte_count = CountCopiedBytes();
    RunFor(4s);
    return (CountCopiedBytes() - earlier_byte_count) / 4;
  }

 private:
  uint64_t CountCopiedBytes() {
    uint64_t byte_count = 0;
    for (const auto status = world_.RunTask(FetchStatus()); const auto& node : status.nodes()) {
      for (const auto& report : node.reports()) byte_count += report.copied_byte_count();
    }
    return byte_count;
  }
};

// etcd may share a disk with the recipient, which neither the donors' syncs nor their lookups show.
TEST_P(SeedingBesideLogTest, SeedingYieldsToSlowCommits) {
  proto::UpdateSettingsRequest request;
  request.mutable_changes()->set_min_transfer_bytes_per_second(4 * kKiB);
  request.mutable_changes()->set_max_transfer_bytes_per_second(256 * kKiB);
  ASSERT_EQ(world_.RunTask(coordinators_.Call(kUpdateSettingsMethod, request)).status(),
            OkStatus());
  for (int count = 0; count < 48; ++count) WriteMebibyte();
  RunFor(20s);
  const Server& replaced_node = *ListReplicas(0).back();
  TaskScope replacement;
  replacement.Spawn(StartReplacement(replaced_node));
  const uint64_t normal_rate = MeasureCopyRate();
  const DurationRange normal_latency = std::exchange(log_store_.GetOptions().latency, {20ms, 30ms});
  const uint64_t slow_rate = MeasureCopyRate();
  log_store_.GetOptions().latency = normal_latency;
  const uint64_t later_rate = MeasureCopyRate();
  EXPECT_LT(slow_rate, normal_rate / 4);
  EXPECT_GT(later_rate, 2 * slow_rate);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackgroundWorkTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, SeedingBesideLogTest, testing::Values(1));

}  // namespace
}  // namespace waybill
