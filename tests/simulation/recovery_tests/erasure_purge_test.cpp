// The removal of erased bytes beside a split, another removal and an index.
#include "manifest/log_record.h"
#include "part/part_writer.h"
#include "router/erasure_methods.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/operation_fixture.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

class ErasurePurgeTest : public OperationFixture {
 protected:
  ErasurePurgeTest()
      : OperationFixture([](Scenario& scenario) {
          scenario.node.replica.index.idle_delay = 8s;
          scenario.node.replica.merge.insert_merge_delay = 100ms;
          scenario.node.replica.merge.fan_in = 2;
        }) {}

  Task<proto::PurgeErasedRowsResponse> PollJob(const Server& node, uint64_t job_id,
                                               bool should_remove_copies) {
    proto::PurgeErasedRowsRequest request;
    request.set_job_id(job_id);
    request.set_should_remove_copies(should_remove_copies);
    const auto response =
        co_await rpc_.Call(kPurgeErasedRowsMethod, {node.GetAddress()}, request, 10s);
    EXPECT_EQ(response.status(), OkStatus());
    co_return response.value_or(proto::PurgeErasedRowsResponse());
  }

  Task<> FinishJob(const Server& node, uint64_t job_id, bool should_remove_copies) {
    proto::PurgeErasedRowsResponse response;
    do {
      response = co_await PollJob(node, job_id, should_remove_copies);
    } while (!response.activity().empty());
    EXPECT_THAT(response.failures(), testing::IsEmpty());
  }

  Task<> RequestSplit() { (co_await SplitShard(0)).IgnoreError(); }

  TaskScope tasks_;
};

// Without a peer, the replica can rewrite no part. Its shards have no erasure of their own.
TEST_P(ErasurePurgeTest, WaitsForThePartsThatASplitHasShared) {
  StopLoad();
  const std::vector<Server*> replicas = ListReplicas(0);
  bool is_split = false;
  log_store_.SetObserver([&](const LogAppend& append) {
    is_split |= DecodeRecord(append.record).value().topology().shards_size() == 2;
  });
  tasks_.Spawn(RequestSplit());
  EXPECT_TRUE(world_.RunUntil([&] { return is_split; }));
  log_store_.SetObserver(nullptr);
  for (Server* node : {replicas[1], replicas[2]}) StopServer(*node);
  RunFor(1s);
  proto::PurgeErasedRowsResponse response;
  for (int count = 0; count < 5; ++count) {
    response = world_.RunTask(PollJob(*replicas[0], 1, /*should_remove_copies=*/false));
  }
  EXPECT_THAT(response.activity(), testing::HasSubstr("wait for a merge"));
  EXPECT_GT(response.stall_duration_ms(), 0);
  for (Server* node : {replicas[1], replicas[2]}) StartServer(*node);
  world_.RunTask(FinishJob(*replicas[0], 1, /*should_remove_copies=*/false));
}

// Otherwise each job would write its own replacement, which the other does not check.
TEST_P(ErasurePurgeTest, ConcurrentJobsReplaceAQuarantineEntryOnce) {
  StopLoad();
  std::string rows;
  for (int index = 0; index < 100; ++index) {
    AppendRow({.shipment_id = fmt::format("Q{}", index), .time_us = kSimulatedEpochUs}, rows);
  }
  std::vector<RowView> views = SplitRows(rows);
  std::ranges::sort(views);
  Server& node = GetRackPeer(*ListReplicas(0)[0]);
  SimulatedDisk& disk = node.process.GetDisk();
  const std::string directory = GetDataPath(kQuarantineDirectoryName);
  ASSERT_EQ(WriteAndSyncFile(disk, JoinPath(directory, "copy.data"),
                             EncodePart({topology_.cluster_id(), {1, 1}, {}, PartFormat()}, views)),
            OkStatus());
  std::string erasure_row;
  AppendErasureRow({.shipment_id = "Q7", .time_range = {.last = kSimulatedEpochUs}}, erasure_row);
  const auto result = world_.RunTask(SimulatedCluster::CallNode<WriteResult>(
      node, [&](NodeProgram& program) { return program.WriteRows(erasure_row); }));
  ASSERT_TRUE(result && result->error.ok());

  for (const uint64_t job_id : {1, 2}) {
    tasks_.Spawn(FinishJob(node, job_id, /*should_remove_copies=*/true));
  }
  EXPECT_TRUE(world_.RunUntil([&] { return tasks_.IsEmpty(); }));
  std::vector<std::string> entry_names;
  for (const auto files = disk.ListDirectory(directory); const DirectoryEntry& file : *files) {
    if (file.name.ends_with(".data")) entry_names.push_back(file.name);
  }
  EXPECT_THAT(entry_names, testing::ElementsAre(testing::Ne("copy.data")));
}

// It would otherwise keep the inputs of a merge until their output is four idle delays old.
TEST_P(ErasurePurgeTest, FieldIndexReleasesRetiredParts) {
  proto::UpdateSettingsRequest request;
  request.mutable_changes()->mutable_indexed_fields()->add_names("order");
  ASSERT_EQ(world_.RunTask(coordinators_.Call(kUpdateSettingsMethod, request)).status(),
            OkStatus());
  for (uint64_t job_id = 1; job_id <= 4; ++job_id) {
    RunFor(3s);
    for (Server* node : ListReplicas(0)) {
      tasks_.Spawn(FinishJob(*node, job_id, /*should_remove_copies=*/false));
    }
    ASSERT_TRUE(world_.RunUntil([&] { return tasks_.IsEmpty(); }, 8s)) << "job " << job_id;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ErasurePurgeTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
