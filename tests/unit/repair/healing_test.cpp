// Damages the disks of one simulated shard.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <optional>

#include "common/log.h"
#include "manifest/proto_conversion.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/cluster/simulated_cluster.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

class HealingTest : public testing::Test {
 protected:
  HealingTest() {
    spdlog::set_level(spdlog::level::critical);
    SetLogLevel(LogLevel::kCritical);
    for (Server& server : cluster_.GetServers()) cluster_.StartServer(server);
    world_.RunTask(cluster_.InitializeCluster());
    WaitUntilReady();
  }
  ~HealingTest() override {
    if (const auto& violation = verdict_.GetViolation()) ADD_FAILURE() << violation->description;
  }

  void WaitUntilReady() {
    ASSERT_TRUE(world_.RunUntil([&] { return cluster_.ListUnreadyNodes().empty(); }));
    world_.RunFor(3s);
  }
  Server& GetNode(size_t index) { return *cluster_.GetNodes()[index % 3]; }
  SimulatedDisk& GetDisk(size_t index) { return GetNode(index).process.GetDisk(); }
  Router& GetRouter(size_t index = 0) { return GetNodeRouter(*GetNode(index).node); }
  const proto::Process& GetProcess(size_t index) {
    return *GetRouter().GetTopology()->FindProcessByName(GetNode(index).GetName());
  }
  ShardId GetShardId() { return GetRouter().GetTopology()->GetMessage().shards(0).id(); }
  proto::ClusterStatusResponse GetStatus() {
    return world_.RunTask(GetRouter().GetClusterStatus()).value();
  }
  size_t GetWriterIndex() {
    const NodeId writer = GetStatus().shards(0).writer_node_id();
    size_t index = 0;
    while (GetProcess(index).id() != writer) ++index;
    return index;
  }

  static std::string MakeRow(int64_t day, size_t index) {
    std::string row;
    AppendRow({.shipment_id = fmt::format("shipment-{}", index),
               .time_us = kSimulatedEpochUs + day * kMicrosecondsPerDay},
              row);
    return row;
  }
  Status WriteRow(int64_t day, size_t index) {
    return world_.RunTask(GetRouter().WriteRows(MakeRow(day, index))).error;
  }
  proto::ListPartsResponse ListParts(size_t index = 0) {
    return world_.RunTask(GetRouter().ListParts(GetShardId(), GetNode(index).GetName())).value();
  }
  // Returns the path of the merged part that holds two new rows of day.
  std::string SavePart(int64_t day) {
    EXPECT_EQ(WriteRow(day, 0), OkStatus());
    EXPECT_EQ(WriteRow(day, 1), OkStatus());
    world_.RunFor(2s);
    for (const proto::ListPartsResponse list = ListParts(); const auto& part : list.parts()) {
      if (GetDay(part.entry().time_range().first() - kSimulatedEpochUs) == day) return part.path();
    }
    return "";
  }
  std::string ReadFile(size_t index, const std::string& path) {
    return ReadFileContents(GetDisk(index), path).value_or("");
  }
  size_t CountQuarantineEntries(size_t index) {
    return Quarantine(GetDisk(index), kDataDirectory, 0, {}).ListEntries().value().size();
  }
  bool WaitForFile(size_t index, const std::string& path, const std::string& expected_bytes) {
    return world_.RunUntil([&] { return ReadFile(index, path) == expected_bytes; }, 20s);
  }
  proto::VerifyResponse RunVerify(size_t index) {
    proto::VerifyRequest request;
    request.set_shard_id(GetShardId());
    request.set_job_id(++last_job_id_);
    proto::VerifyResponse response;
    while (!response.is_finished()) {
      response = world_.RunTask(GetRouter().CallNode(kVerifyMethod, GetProcess(index), request, 5s))
                     .value();
    }
    return response;
  }
  proto::SalvageResponse RunSalvage(Method<proto::SalvageRequest, proto::SalvageResponse> method,
                                    size_t index, proto::SalvageRequest request) {
    request.set_job_id(++last_job_id_);
    request.set_should_insert(true);
    proto::SalvageResponse response;
    while (!response.is_finished()) {
      response =
          world_.RunTask(GetRouter().CallNode(method, GetProcess(index), request, 5s)).value();
    }
    return response;
  }

  World world_;
  Scenario scenario_{.shard_count = 1, .node_count = 3};
  Verdict verdict_;
  SimulatedCluster cluster_{world_, scenario_, verdict_};
  uint64_t last_job_id_ = 0;
};

TEST_F(HealingTest, ReplacesAnUnreadablePart) {
  const std::string path = SavePart(1);
  const std::string bytes = ReadFile(0, path);
  GetDisk(0).MakeByteUnreadable(path, 0);
  const proto::VerifyResponse response = RunVerify(0);
  EXPECT_EQ(response.error(), "");
  ASSERT_EQ(response.damaged_parts_size(), 1);
  EXPECT_TRUE(response.damaged_parts(0).is_healed());
  EXPECT_EQ(ReadFile(0, path), bytes);
}

TEST_F(HealingTest, DonorChecksItsCopyAfterACorruptTransfer) {
  const std::string path = SavePart(1);
  const std::string bytes = ReadFile(0, path);
  GetNode(2).process.Crash();
  GetDisk(1).CorruptByte(path, 0);
  ASSERT_EQ(GetDisk(0).RemoveFile(path), OkStatus());
  ASSERT_TRUE(world_.RunUntil([&] { return CountQuarantineEntries(1) == 1; }, 20s));
  cluster_.StartServer(GetNode(2));
  EXPECT_TRUE(WaitForFile(0, path, bytes));
  EXPECT_TRUE(WaitForFile(1, path, bytes));
}

TEST_F(HealingTest, OneReadErrorMovesTheWriterAndHealsEveryPart) {
  std::map<std::string, std::string> files;
  for (int64_t day = 1; day <= 5; ++day) {
    const std::string path = SavePart(day);
    files[path] = ReadFile(0, path);
  }
  const size_t index = GetWriterIndex();
  for (const auto& [path, bytes] : files) GetDisk(index).CorruptByte(path, 0);

  // The duplicate check reads the damaged block.
  const WriteResult result = world_.RunTask(GetRouter().WriteRows(MakeRow(1, 0) + MakeRow(1, 2)));
  EXPECT_EQ(result.error, OkStatus());
  EXPECT_EQ(result.duplicate_count, 1);
  EXPECT_NE(GetWriterIndex(), index);
  for (const auto& [path, bytes] : files) EXPECT_TRUE(WaitForFile(index, path, bytes));
}

TEST_F(HealingTest, StalledDuplicateCheckMovesTheWriter) {
  SavePart(1);
  const size_t index = GetWriterIndex();
  GetNode(index).process.GetWorkerOptions().disk_delay = {1h, 1h};

  // The duplicate check has to open the merged part.
  const WriteResult result = world_.RunTask(GetRouter().WriteRows(MakeRow(1, 0) + MakeRow(1, 2)));
  EXPECT_EQ(result.error, OkStatus());
  EXPECT_EQ(result.inserted_count, 1);
  EXPECT_EQ(result.duplicate_count, 1);
  EXPECT_NE(GetWriterIndex(), index);
}

TEST_F(HealingTest, WriterThatCannotFetchAMergeOutputFailsNoWrite) {
  ASSERT_EQ(WriteRow(1, 0), OkStatus());
  const size_t index = GetWriterIndex();
  GetNode(index).process.GetWorkerOptions().disk_delay = {1h, 1h};
  for (size_t row_index = 1; row_index <= 100; ++row_index) {
    ASSERT_EQ(WriteRow(1, row_index), OkStatus());
    world_.RunFor(50ms);
  }
  EXPECT_NE(GetWriterIndex(), index);
}

TEST_F(HealingTest, WriterChecksTheInputsOfAMergeOutputThatItLacks) {
  ASSERT_EQ(WriteRow(1, 0), OkStatus());
  ASSERT_EQ(WriteRow(1, 1), OkStatus());
  const size_t index = GetWriterIndex();
  GetNode(index).process.GetWorkerOptions().disk_delay = {1h, 1h};
  for (int step = 0; !ListParts(index).parts(0).is_missing(); ++step) {
    ASSERT_LT(step, 100);
    world_.RunFor(50ms);
  }

  const WriteResult result = world_.RunTask(GetRouter().WriteRows(MakeRow(1, 0) + MakeRow(1, 2)));
  EXPECT_EQ(result.error, OkStatus());
  EXPECT_EQ(result.inserted_count, 1);
  EXPECT_EQ(result.duplicate_count, 1);
  EXPECT_EQ(GetWriterIndex(), index);
}

TEST_F(HealingTest, SlowDisksOnAllReplicasStillAcceptWrites) {
  SavePart(1);
  for (size_t index = 0; index < 3; ++index) {
    GetNode(index).process.GetWorkerOptions().disk_delay = {300ms, 300ms};
  }
  const std::string rows = MakeRow(1, 0) + MakeRow(1, 2);
  Status status = absl::UnavailableError("not sent");
  for (int attempt_count = 0; attempt_count < 3 && IsRetryable(status); ++attempt_count) {
    status = world_.RunTask(GetRouter().WriteRows(rows)).error;
  }
  EXPECT_EQ(status, OkStatus());
}

class DelayedWriterTest : public HealingTest {
 protected:
  static constexpr size_t kSmallRequestBytes = 128 * kKiB;
  static constexpr size_t kLargeRequestBytes = 512 * kKiB;

  std::string MakePaddedRow(size_t byte_count) {
    const std::string description(byte_count, 'x');
    RowFields fields{.shipment_id = "padded", .time_us = kSimulatedEpochUs + row_count_++};
    fields.strings[0] = description;
    fields.presence_mask = GetStringFieldBit(0);
    std::string row;
    AppendRow(fields, row);
    return row;
  }
  // Fills the writer's capacity.
  void DelayRequests(size_t request_bytes) {
    ASSERT_EQ(WriteRow(1, 0), OkStatus());
    for (size_t index = 0; index < 3; ++index) {
      GetNode(index).process.GetWorkerOptions().disk_delay = {1h, 1h};
    }
    const WriteOptions& options = scenario_.node.replica.write;
    for (size_t index = 0; index < 2 * options.max_group_bytes / request_bytes; ++index) {
      writes_.push_back(SimulatedCluster::CallNode<WriteResult>(
          GetNode(0),
          [row = MakePaddedRow(request_bytes)](NodeProgram& node) { return node.WriteRows(row); }));
    }
    world_.RunFor(100ms);
  }
  void ExpectRefusalByWriter(size_t request_bytes) {
    const Duration start_time = world_.GetElapsedTime();
    const Status status = world_.RunTask(GetRouter().WriteRows(MakePaddedRow(request_bytes))).error;
    EXPECT_LT(world_.GetElapsedTime() - start_time, 1100ms);
    EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
    EXPECT_THAT(status.message(), testing::HasSubstr("bytes of writes waiting"));
  }

  int64_t row_count_ = 0;
  std::vector<Task<std::optional<WriteResult>>> writes_;
};

TEST_F(DelayedWriterTest, RefusesSmallWritesThatWaitTooLong) {
  DelayRequests(kSmallRequestBytes);
  ExpectRefusalByWriter(kSmallRequestBytes);
}

TEST_F(DelayedWriterTest, RefusesLargeWritesThatWaitTooLong) {
  DelayRequests(kLargeRequestBytes);
  ExpectRefusalByWriter(kLargeRequestBytes);
}

TEST_F(DelayedWriterTest, AdmitsSmallWritesBehindLargeOnes) {
  DelayRequests(kLargeRequestBytes);
  // The admitted write times out, since no disk completes a sync.
  EXPECT_EQ(WriteRow(1, 1).code(), StatusCode::kUnavailable);
}

TEST_F(HealingTest, UnavailablePartStopsOnlyItsOwnRequestsUntilAQuarantineHasIt) {
  const std::string path = SavePart(1);
  const std::string bytes = ReadFile(0, path);
  for (size_t index = 0; index < 3; ++index) GetDisk(index).CorruptByte(path, 0);
  EXPECT_EQ(RunVerify(0).missing_part_count(), 1);
  for (const auto status = GetStatus(); const proto::NodeStatus& node : status.nodes()) {
    EXPECT_EQ(node.reports(0).unavailable_parts_size(), 1);
  }
  EXPECT_TRUE(IsRetryable(WriteRow(1, 2)));
  EXPECT_NE(SavePart(2), "");

  ASSERT_EQ(WriteAndSyncFile(GetDisk(2), path, bytes), OkStatus());
  ASSERT_TRUE(world_.RunUntil([&] { return CountQuarantineEntries(2) == 2; }, 20s));
  for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(WaitForFile(index, path, bytes));
  EXPECT_EQ(WriteRow(1, 2), OkStatus());
}

TEST_F(HealingTest, CopiesThatAreDamagedAtDifferentOffsetsAreCombined) {
  // The last offset is in the footer.
  for (const int64_t day : {1, 2}) {
    const std::string path = SavePart(day);
    const std::string bytes = ReadFile(0, path);
    world_.RunFor(20s);
    const std::vector<size_t> offsets = {day == 1 ? 2 : bytes.size() - 20, 0, 1};
    for (size_t index = 0; index < 3; ++index) GetDisk(index).CorruptByte(path, offsets[index]);
    for (size_t index = 0; index < 3; ++index) RunVerify(index);
    for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(WaitForFile(index, path, bytes));
  }
}

TEST_F(HealingTest, CheckOfASlowMergeGetsMoreTime) {
  ASSERT_EQ(WriteRow(1, 0), OkStatus());
  ASSERT_EQ(WriteRow(1, 1), OkStatus());
  for (size_t index = 0; index < 3; ++index) {
    GetNode(index).process.GetWorkerOptions().disk_delay = {1200ms, 1200ms};
  }
  world_.RunFor(2min);
  EXPECT_EQ(GetStatus().shards(0).part_count(), 1);
}

TEST_F(HealingTest, ResendOnBothSidesOfAnUnavailablePartIsConfirmed) {
  const std::string path = SavePart(2);
  SavePart(1);
  SavePart(3);
  for (size_t index = 0; index < 3; ++index) GetDisk(index).CorruptByte(path, 0);
  ASSERT_EQ(RunVerify(0).missing_part_count(), 1);

  const WriteResult result =
      world_.RunTask(GetRouter().WriteRows(MakeRow(1, 0) + MakeRow(1, 1) + MakeRow(3, 0)));
  EXPECT_EQ(result.error, OkStatus());
  EXPECT_EQ(result.duplicate_count, 3);
  EXPECT_TRUE(IsRetryable(WriteRow(2, 0)));
}

TEST_F(HealingTest, UnreadableOnlyHolderBlocksOnlyItsPart) {
  const std::string path = SavePart(1);
  const std::string bytes = ReadFile(0, path);
  world_.RunFor(20s);
  GetDisk(0).GetOptions().read_error = absl::InternalError("injected");
  for (const size_t index : {1, 2}) {
    GetNode(index).process.Crash();
    GetDisk(index).Wipe();
    cluster_.StartServer(GetNode(index));
  }
  world_.RunFor(20s);
  for (const auto status = GetStatus(); const proto::NodeStatus& node : status.nodes()) {
    EXPECT_EQ(node.reports(0).missing_part_count(), 1) << "node " << node.node_id();
  }
  EXPECT_TRUE(ListParts(0).parts(0).is_missing());
  EXPECT_EQ(WriteRow(2, 0), OkStatus());

  GetDisk(0).GetOptions().read_error = OkStatus();
  EXPECT_TRUE(WaitForFile(1, path, bytes));
}

class LostMergeTest : public HealingTest {
 protected:
  static constexpr size_t kRowCount = 40;

  // Accepts the loss of a merged part, of which only the node at index_ has the inputs.
  void SetUp() override {
    index_ = GetWriterIndex() + 1;
    for (size_t row_index = 0; row_index < kRowCount; ++row_index) {
      ASSERT_EQ(WriteRow(1, row_index), OkStatus());
    }
    world_.RunFor(300ms);
    ASSERT_EQ(ListParts(index_).parts_size(), kRowCount);
    GetNode(index_).process.Crash();
    world_.RunFor(20s);
    const auto list = world_.RunTask(GetRouter(index_ + 1).ListParts(1, "")).value();
    ASSERT_EQ(list.parts_size(), 1);
    // A running node could still send the erased file, through an open descriptor.
    for (const size_t other : {index_ + 1, index_ + 2}) {
      GetNode(other).process.Crash();
      GetDisk(other).EraseFile(list.parts(0).path());
    }
    for (Server* node : cluster_.GetNodes()) cluster_.StartServer(*node);
    WaitUntilReady();
    ASSERT_EQ(ReadFile(index_, list.parts(0).path()), "");

    proto::AcceptLossRequest removal;
    removal.set_shard_id(GetShardId());
    removal.set_membership_version(GetStatus().topology().shards(0).membership_version());
    *removal.add_parts() = list.parts(0).entry().id();
    ASSERT_EQ(world_.RunTask(GetRouter().CallCoordinator(kAcceptLossMethod, removal)).status(),
              OkStatus());
    // As the gateway does, which salvages only once no replica lists the part.
    for (size_t node_index = 0; node_index < 3; ++node_index) {
      for (size_t attempt = 0; ListParts(node_index).parts_size() > 0; ++attempt) {
        ASSERT_LT(attempt, 1000);
        world_.RunFor(10ms);
      }
    }
    *request_.add_losses() = list.parts(0).entry();
  }

  size_t index_ = 0;
  proto::SalvageRequest request_;
};

TEST_F(LostMergeTest, AcceptedLossSalvagesRetainedMergeInputs) {
  const proto::SalvageResponse response = RunSalvage(kSalvageLossMethod, index_, request_);
  EXPECT_EQ(response.error(), "");
  EXPECT_EQ(response.inserted_count(), kRowCount);
  EXPECT_EQ(CountQuarantineEntries(index_), kRowCount);  // One for each input.
}

TEST_F(LostMergeTest, SalvageReadsTheReplacementsOfEntries) {
  ASSERT_TRUE(world_.RunUntil([&] { return CountQuarantineEntries(index_) == kRowCount; }, 20s));
  request_.set_job_id(1);
  request_.set_should_insert(true);
  const auto call_salvage = [&] {
    return GetRouter().CallNode(kSalvageLossMethod, GetProcess(index_), request_, 5s);
  };
  TaskScope scope;
  std::optional<StatusOr<proto::SalvageResponse>> response;
  scope.Spawn(World::StoreResult(call_salvage(), response));
  while (ListParts().parts().empty()) world_.RunFor(1ms);
  // As a purge of erased rows does, it gives each entry a new id.
  const std::string directory = JoinPath(kDataDirectory, kQuarantineDirectoryName);
  for (const auto files = GetDisk(index_).ListDirectoryWithErrors(directory);
       const DirectoryEntry& file : *files) {
    std::string name = file.name;
    name.insert(name.rfind('.'), "0");
    ASSERT_EQ(GetDisk(index_).RenameFile(JoinPath(directory, file.name), JoinPath(directory, name)),
              OkStatus());
  }
  do {
    response = world_.RunTask(call_salvage());
  } while (!response->value().is_finished());
  EXPECT_EQ(response->value().error(), "");
  EXPECT_EQ(response->value().inserted_count(), kRowCount);
}

TEST_F(HealingTest, RestoreFailsForAnUnreadableEntry) {
  GetDisk(0).CorruptByte(SavePart(1), 0);
  RunVerify(0);
  proto::SalvageRequest request;
  request.set_entry_id(Quarantine(GetDisk(0), kDataDirectory, 0, {}).ListEntries()->at(0).id);
  GetDisk(0).GetOptions().read_error = absl::InternalError("injected");
  EXPECT_THAT(RunSalvage(kSalvageMethod, 0, request).error(), testing::HasSubstr("injected"));
}

TEST_F(HealingTest, VerificationFailsBehindAHungDisk) {
  SavePart(1);
  GetNode(1).process.GetWorkerOptions().disk_delay = {1h, 1h};
  const auto start_time = world_.GetElapsedTime();
  EXPECT_THAT(RunVerify(1).error(), testing::HasSubstr("has not completed a read"));
  EXPECT_LT(world_.GetElapsedTime() - start_time, 2min);
}

TEST_F(HealingTest, DamageThatAVerificationHasPassedStartsAnother) {
  scenario_.node.replica.scrub.verify_bytes_per_second = 100;
  std::vector<std::string> paths;
  for (int64_t day = 1; day <= 8; ++day) paths.push_back(SavePart(day));
  GetNode(0).process.Crash();
  cluster_.StartServer(GetNode(0));
  WaitUntilReady();
  proto::VerifyRequest request;
  request.set_shard_id(GetShardId());
  request.set_job_id(1);
  while (world_.RunTask(GetRouter().CallNode(kVerifyMethod, GetProcess(0), request, 5s))
             ->checked_part_count() < 2) {
  }

  // The verification starts with the greatest names. A listing finds only the removed file.
  std::ranges::sort(paths, std::greater());
  const std::string bytes = ReadFile(0, paths[0]);
  GetDisk(0).CorruptByte(paths[0], 0);
  GetDisk(0).EraseFile(paths[1]);
  EXPECT_TRUE(world_.RunUntil([&] { return ReadFile(0, paths[0]) == bytes; }, 3min));
}

TEST_F(HealingTest, MergeCommitsAlthoughTheOnlyCheckerHasACorruptCopy) {
  ASSERT_EQ(WriteRow(1, 0), OkStatus());
  // The writer checks the merges of the only other replica.
  const size_t checker_index = GetWriterIndex();
  World::CutLink(GetNode(checker_index + 1).process, GetNode(checker_index + 2).process);
  World::CutLink(GetNode(checker_index).process, GetNode(checker_index + 2).process);
  world_.RunFor(2s);
  SimulatedDisk& disk = GetDisk(checker_index);
  ASSERT_EQ(world_.RunTask(GetRouter(checker_index).WriteRows(MakeRow(1, 1))).error, OkStatus());
  ASSERT_TRUE(world_.RunUntil([&] { return !ListStoredFiles(disk).part_ids.empty(); }));
  const PartId output_id = ListStoredFiles(disk).part_ids.front();
  ASSERT_EQ(output_id.GetOrigin(), PartOrigin::kMerge);
  disk.CorruptByte(GetPartFilePath(output_id), 0);

  world_.RunFor(2s);
  world_.HealAllLinks();
  WaitUntilReady();
  const proto::ListPartsResponse list = ListParts(checker_index);
  ASSERT_EQ(list.parts_size(), 1);
  EXPECT_EQ(list.parts(0).path(), GetPartFilePath(output_id));
  EXPECT_EQ(CountQuarantineEntries(checker_index), 1);
}

TEST_F(HealingTest, ScrubHealsAPartThatNothingReads) {
  scenario_.node.replica.scrub.min_pass_duration = 10s;
  const std::vector paths = {SavePart(1), SavePart(2), SavePart(3)};
  GetNode(1).process.Crash();
  cluster_.StartServer(GetNode(1));
  for (const std::string& path : paths) {
    GetDisk(1).CorruptByte(path, 0);
    EXPECT_TRUE(WaitForFile(1, path, ReadFile(0, path)));
    world_.RunFor(1s);
  }
}

TEST_F(HealingTest, FullDisksRefuseInsertsButStillMerge) {
  const auto set_available_bytes = [&](size_t index, uint64_t byte_count) {
    GetDisk(index).GetOptions().capacity_bytes = GetDisk(index).GetUsedBytes() + byte_count;
  };
  // Makes the nodes poll quickly, so that they notice the next change before the merge is due.
  for (size_t index = 0; index < 3; ++index) set_available_bytes(index, 100 * kMiB);
  world_.RunFor(2s);
  ASSERT_EQ(WriteRow(1, 0), OkStatus());
  ASSERT_EQ(WriteRow(1, 1), OkStatus());
  for (size_t index = 0; index < 3; ++index) set_available_bytes(index, 10 * kMiB);
  world_.RunFor(400ms);
  const Status refusal = WriteRow(1, 2);
  EXPECT_TRUE(absl::IsResourceExhausted(refusal));
  EXPECT_THAT(std::string(GetMessage(refusal)), testing::HasSubstr("the disk is full on node"));
  ASSERT_EQ(ListParts().parts_size(), 2);
  world_.RunFor(3s);
  EXPECT_EQ(ListParts().parts_size(), 1);

  const size_t full_index = GetWriterIndex();
  set_available_bytes(full_index + 1, 100 * kMiB);
  set_available_bytes(full_index + 2, 100 * kMiB);
  world_.RunFor(1s);
  EXPECT_EQ(WriteRow(1, 2), OkStatus());
  EXPECT_NE(GetWriterIndex(), full_index);
}

TEST_F(HealingTest, RefusalAfterAFailedForwardDoesNotClaimThatNothingIsStored) {
  ASSERT_EQ(WriteRow(1, 0), OkStatus());
  const size_t writer_index = GetWriterIndex();
  SimulatedDisk& full_disk = GetDisk(writer_index + 2);
  full_disk.GetOptions().capacity_bytes = full_disk.GetUsedBytes() + 10 * kMiB;
  world_.RunFor(20s);
  GetNode(writer_index).process.GetWorkerOptions().sync_delay = {1h, 1h};

  proto::WriteRequest request;
  ToProto(HashRange{}, request.mutable_hash_range());
  request.set_rows(MakeRow(1, 1));
  std::optional<StatusOr<proto::WriteResponse>> response;
  TaskScope call;
  call.Spawn(World::StoreResult(
      GetRouter(writer_index + 1).CallNode(kWriteMethod, GetProcess(writer_index + 1), request, 5s),
      response));
  world_.RunFor(50ms);
  GetNode(writer_index).process.Crash();
  ASSERT_TRUE(world_.RunUntil([&] { return response.has_value(); }));
  EXPECT_THAT(std::string(GetMessage(response->status())),
              testing::StartsWith("the previous writer may have stored the rows: too few"));
}

}  // namespace
}  // namespace waybill
