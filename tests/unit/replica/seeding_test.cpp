// Replicas on simulated machines, without a coordinator: the test applies the manifest's edits.
#include <gmock/gmock.h>

#include <deque>

#include "part/part_builder.h"
#include "replica/replica.h"
#include "rpc/rpc_server.h"
#include "simulation/world/world.h"
#include "storage/layout.h"
#include "support/formats.h"
#include "unit/replica/test_rows.h"

namespace waybill {
namespace {

using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

using PartPointer = std::shared_ptr<const Part>;

constexpr NodeId kDonorCount = 3;
constexpr LogIndex kIncarnation = 10;
// A transfer loses at most its chunks in flight, and the section that they began.
constexpr uint64_t kChunkSize = 16 * kKiB;
constexpr uint64_t kMaxLostBytes = 8 * kChunkSize;
constexpr const char* kDirectory = "/data";

std::string GetAddress(NodeId node_id) { return fmt::format("node-{}:1", node_id); }

// Hosts one replica of each shard in the topology. All of the shards have the same manifest.
class TestNode {
 public:
  TestNode(World& world, SimulatedProcess& process, NodeId node_id, const SharedTopology& topology,
           const ReplicaOptions& options)
      : runtime_(process.GetRuntime()),
        store_(world
                   .RunTask(PartStore::Open(
                       runtime_, kDirectory, kTestClusterId, kLatestFormats, {},
                       [&process](const Status& error) {
                         if (process.GetDisk().GetOptions().io_error_probability == 0)
                           ADD_FAILURE() << error;
                       }))
                   .value()),
        context_{runtime_, rpc_, *store_, topology, options, kDirectory, node_id, kIncarnation} {
    for (const proto::Shard& shard : topology->GetMessage().shards()) {
      replicas_.emplace_back(context_, session_, shard, node_id, std::nullopt);
    }
    AddMethod(kHeartbeatMethod);
    AddMethod(kFetchPartMethod);
    AddMethod(kAdoptMergeMethod);
    EXPECT_TRUE(server_.Listen(GetAddress(node_id)).ok());
  }

  void Start() {
    store_->StartMaintenance();
    for (Replica& replica : replicas_) replica.Start();
  }

  PartStore& GetStore() { return *store_; }
  std::deque<Replica>& GetReplicas() { return replicas_; }
  TransferPacer& GetPacer() { return context_.transfers->GetPacer(); }
  TimePoint GetTime() const { return context_.GetTime(); }
  void SetDiskFailed(bool is_failed) { context_.is_disk_failed = is_failed; }
  uint64_t GetSentBytes() const { return sent_bytes_; }

  proto::ReplicaReport GetReport() {
    proto::ReplicaReport report;
    replicas_.front().GetState().FillReport(&report);
    return report;
  }

 private:
  template <typename Request, typename Response>
  void AddMethod(Method<Request, Response> method) {
    server_.AddMethod(method, std::bind_front(&TestNode::HandleRequest<Request, Response>, this));
  }

  template <typename Request, typename Response>
  Task<StatusOr<Response>> HandleRequest(Request request) {
    Replica& replica = replicas_.at(request.state().shard_id() - 1);
    auto response = co_await replica.HandlePeerRequest<Response>(request);
    if constexpr (std::is_same_v<Request, proto::FetchPartRequest>) {
      if (response.ok() && !request.is_index()) sent_bytes_ += response->chunk().size();
    }
    co_return response;
  }

  Runtime& runtime_;
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  std::unique_ptr<PartStore> store_;
  NodeContext context_;
  CoordinatorSession session_{context_, coordinators_, {}};
  std::deque<Replica> replicas_;
  uint64_t sent_bytes_ = 0;
  RpcServer server_{runtime_};
};

class SeedingTest : public testing::Test {
 protected:
  SeedingTest() {
    options_.fetch_chunk_bytes = kChunkSize;
    for (NodeId node_id = 1; node_id <= kDonorCount + 1; ++node_id) {
      processes_.push_back(&world_.AddProcess(fmt::format("node-{}", node_id)));
      EXPECT_TRUE(processes_.back()->GetDisk().CreateDirectories("/data/manifests").ok());
    }
  }

  // The last node's replicas are seeding.
  void SetTopology(uint64_t transfer_rate) {
    proto::Topology message;
    message.set_cluster_id(kTestClusterId);
    message.set_cluster_version(kMinServedClusterVersion);
    message.mutable_settings()->set_max_transfer_bytes_per_second(transfer_rate);
    message.mutable_settings()->set_min_transfer_bytes_per_second(kKiB);
    for (NodeId node_id = 1; node_id <= nodes_.size(); ++node_id) {
      proto::Process& process = *message.add_processes();
      process.set_id(node_id);
      process.set_incarnation(kIncarnation);
      process.set_rpc_address(GetAddress(node_id));
    }
    for (ShardId shard_id = 1; shard_id <= shard_count_; ++shard_id) {
      proto::Shard& shard = *message.add_shards();
      shard.set_id(shard_id);
      ToProto(HashRange(), shard.mutable_hash_range());
      for (NodeId node_id = 1; node_id <= nodes_.size(); ++node_id) {
        proto::ReplicaAssignment& replica = *shard.add_replicas();
        replica.set_node_id(node_id);
        replica.set_replica_id(node_id);
        replica.set_state(node_id > kDonorCount ? proto::REPLICA_STATE_SEEDING
                                                : proto::REPLICA_STATE_ACTIVE);
      }
    }
    topology_ = std::make_shared<const Topology>(message);
  }

  // Each part has a day of its own, so that no replica merges it.
  PartPointer MakePart(int64_t row_count, PartOrigin origin = PartOrigin::kMerge) {
    const PartId id = part_ids_.GenerateId(origin);
    std::string rows;
    for (int64_t index = 0; index < row_count; ++index) {
      AppendRow({.shipment_id = "A", .time_us = next_day_ * kMicrosecondsPerDay + index}, rows);
    }
    ++next_day_;
    PartBuilder builder({kTestClusterId, id, {}, kLatestFormats.part}, {.target_block_rows = 1});
    for (const RowView row : SplitRows(rows)) builder.AddRow(row);
    builder.FinishPart();
    return Part::OpenFromMemory(std::move(builder.GetOutput())).value();
  }

  void StorePart(TestNode& node, const Part& part) {
    const auto file = node.GetStore().GetStagingArea().CreateFile(part.GetInfo().id).value();
    ASSERT_TRUE(file->WriteAt(0, part.GetMemoryBytes()).ok());
    ASSERT_TRUE(world_.RunTask(node.GetStore().PublishParts({part.GetInfo()})).ok());
  }

  static ManifestEntry MakeOldEntry(const Part& part) {
    return {.part = part.GetInfo(), .level = 1, .insert_versions = {1, 1}};
  }

  void ApplyManifest(TestNode& node) {
    proto::ManifestUpdate update;
    update.set_version(version_);
    update.mutable_position()->set_index(version_);
    update.mutable_snapshot()->set_version(version_);
    for (const PartPointer& part : parts_) {
      ToProto(MakeOldEntry(*part), update.mutable_snapshot()->add_entries());
    }
    for (Replica& replica : node.GetReplicas()) replica.GetState().ApplyUpdate(update);
  }

  void StartNode(size_t index) {
    TestNode& node =
        nodes_[index].emplace(world_, *processes_[index], index + 1, topology_, options_);
    if (index < kDonorCount) {
      for (const PartPointer& part : parts_) StorePart(node, *part);
    }
    ApplyManifest(node);
    node.Start();
  }

  void StartDonors(size_t part_count, uint64_t transfer_rate) {
    SetTopology(transfer_rate);
    while (parts_.size() < part_count) parts_.push_back(MakePart(20'000));
    for (size_t index = 0; index < kDonorCount; ++index) StartNode(index);
    world_.RunFor(1s);
  }

  void StartSeeding(size_t part_count, uint64_t transfer_rate) {
    StartDonors(part_count, transfer_rate);
    StartNode(kDonorCount);
  }

  void CrashNode(size_t index) {
    sent_bytes_of_crashed_nodes_ += nodes_[index]->GetSentBytes();
    nodes_[index].reset();
    processes_[index]->Crash();
  }

  void ReplacePart(size_t index, PartPointer replacement) {
    for (size_t donor = 0; donor < kDonorCount; ++donor) StorePart(*nodes_[donor], *replacement);
    parts_[index] = std::move(replacement);
    ++version_;
    for (auto& node : nodes_) ApplyManifest(*node);
  }

  TestNode& GetRecipient() { return *nodes_.back(); }

  uint64_t SumSentBytes() const {
    uint64_t byte_count = sent_bytes_of_crashed_nodes_;
    for (const auto& node : nodes_) byte_count += node ? node->GetSentBytes() : 0;
    return byte_count;
  }

  uint64_t SumPartSizes() const {
    uint64_t byte_count = 0;
    for (const PartPointer& part : parts_) byte_count += part->GetInfo().byte_count;
    return byte_count;
  }

  std::vector<DirectoryEntry> ListFiles(size_t index, std::string_view directory_name) {
    return processes_[index]->GetDisk().ListDirectory(JoinPath(kDirectory, directory_name)).value();
  }

  // Returns the index of a donor that has sent bytes.
  size_t RunUntilHalfIsSent() {
    EXPECT_TRUE(world_.RunUntil([&] { return SumSentBytes() >= SumPartSizes() / 2; }));
    return std::ranges::find_if(nodes_, [](const auto& node) { return node->GetSentBytes() > 0; }) -
           nodes_.begin();
  }

  void ExpectCompleteCopy() {
    ASSERT_TRUE(world_.RunUntil([&] {
      return std::ranges::all_of(GetRecipient().GetReplicas(), [](Replica& replica) {
        return replica.GetState().GetIncompleteParts().empty();
      });
    }));
    world_.RunFor(2s);
    EXPECT_TRUE(GetRecipient().GetReport().is_seeded());
    EXPECT_THAT(ListFiles(kDonorCount, kStagingDirectoryName), IsEmpty());
    EXPECT_THAT(ListFiles(kDonorCount, kPartsDirectoryName), SizeIs(parts_.size()));
    const auto files = processes_.back()->GetDisk().GetDurableFiles();
    for (const PartPointer& part : parts_) {
      EXPECT_TRUE(files.at(GetPartPath(*part)) == part->GetMemoryBytes());
    }
  }

  static std::string GetPartPath(const Part& part) {
    return "/data/parts/" + FormatPartFileName(part.GetInfo().id);
  }

  // Offers output to the recipient, as its creator's merge of inputs.
  void OfferMerge(const std::vector<PartPointer>& inputs, const Part& output) {
    StorePart(*nodes_.front(), output);
    proto::AdoptMergeRequest request;
    request.mutable_state()->set_replica_id(1);
    request.mutable_state()->set_incarnation(kIncarnation);
    std::vector<ManifestEntry> entries;
    for (const PartPointer& input : inputs) {
      ToProto(entries.emplace_back(MakeOldEntry(*input)), request.add_inputs());
    }
    ToProto(MakeEntry(output.GetInfo()), request.add_outputs());
    nodes_.front()->GetReplicas().front().GetState().AddPendingMerge(entries, {{output.GetInfo()}});
    const auto response = world_.RunTask(
        GetRecipient().GetReplicas().front().HandlePeerRequest<proto::HoldResponse>(request), 1s);
    EXPECT_FALSE(response.value().is_holder());
  }

  World world_;
  std::vector<SimulatedProcess*> processes_;
  ShardId shard_count_ = 1;
  SharedTopology topology_;
  ReplicaOptions options_;
  PartIdGenerator part_ids_{1, kIncarnation};
  int64_t next_day_ = 0;
  LogIndex version_ = kIncarnation;
  std::vector<PartPointer> parts_;
  uint64_t sent_bytes_of_crashed_nodes_ = 0;
  std::array<std::optional<TestNode>, kDonorCount + 1> nodes_;
};

TEST_F(SeedingTest, CopiesEachByteOnceFromAllDonorsWithinTheirRate) {
  constexpr uint64_t kRate = 200 * kKiB;
  StartSeeding(9, kRate);
  world_.RunFor(3s);
  for (size_t index = 0; index < kDonorCount; ++index) {
    EXPECT_NEAR(nodes_[index]->GetSentBytes(), 3 * kRate, 0.5 * kRate);
  }
  const proto::ReplicaReport report = GetRecipient().GetReport();
  EXPECT_FALSE(report.is_seeded());
  EXPECT_NEAR(report.copied_byte_count() + report.missing_byte_count(), SumPartSizes(),
              kMaxLostBytes);
  ExpectCompleteCopy();
  EXPECT_EQ(SumSentBytes(), SumPartSizes());
  EXPECT_EQ(GetRecipient().GetReport().copied_byte_count(), SumPartSizes());
  EXPECT_EQ(GetRecipient().GetReport().missing_byte_count(), 0);
}

TEST_F(SeedingTest, ResumesAfterACrashOfTheRecipient) {
  StartSeeding(1, 100 * kKiB);
  RunUntilHalfIsSent();
  CrashNode(kDonorCount);
  StartNode(kDonorCount);
  ExpectCompleteCopy();
  EXPECT_LE(SumSentBytes(), SumPartSizes() + kMaxLostBytes);
}

TEST_F(SeedingTest, ResumesFromAnotherDonor) {
  StartSeeding(1, 100 * kKiB);
  CrashNode(RunUntilHalfIsSent());
  ExpectCompleteCopy();
  EXPECT_LE(SumSentBytes(), SumPartSizes() + kMaxLostBytes);
}

TEST_F(SeedingTest, ResumesAfterAllDonorsWereUnreachable) {
  StartSeeding(1, 100 * kKiB);
  RunUntilHalfIsSent();
  world_.IsolateProcess(*processes_.back());
  world_.RunFor(20s);
  EXPECT_FALSE(GetRecipient().GetReport().is_seeded());
  world_.HealAllLinks();
  ExpectCompleteCopy();
  EXPECT_LE(SumSentBytes(), SumPartSizes() + kMaxLostBytes);
}

TEST_F(SeedingTest, ContinuesFromAnotherDonorAtACorruptBlock) {
  StartSeeding(1, 100 * kKiB);
  const size_t donor = RunUntilHalfIsSent();
  processes_[donor]->GetDisk().CorruptByte(GetPartPath(*parts_[0]), SumPartSizes() * 3 / 4);
  ExpectCompleteCopy();
  EXPECT_LE(GetRecipient().GetReport().copied_byte_count(), SumPartSizes() + 2 * kMaxLostBytes);
  EXPECT_EQ(nodes_[donor]->GetReport().quarantined_part_count(), 1);
}

TEST_F(SeedingTest, FailedDiskDoesNotFloodTheDonors) {
  StartDonors(0, kMiB);
  parts_.push_back(MakePart(100, PartOrigin::kInsert));
  ++version_;
  for (size_t donor = 1; donor < kDonorCount; ++donor) StorePart(*nodes_[donor], *parts_[0]);
  processes_[0]->GetDisk().GetOptions().io_error_probability = 1;
  nodes_[0]->SetDiskFailed(true);
  for (size_t index = 0; index < kDonorCount; ++index) ApplyManifest(*nodes_[index]);
  world_.RunFor(20s);
  EXPECT_LE(SumSentBytes(), 5 * SumPartSizes());

  processes_[0]->GetDisk().GetOptions().io_error_probability = 0;
  nodes_[0]->SetDiskFailed(false);
  EXPECT_TRUE(world_.RunUntil([&] { return nodes_[0]->GetReport().missing_part_count() == 0; }));
}

// A part in a segment is read from memory, as a file is from the page cache.
TEST_F(SeedingTest, SuspectPartIsAlsoReadFromTheDisk) {
  StartDonors(0, kMiB);
  const PartPointer part = parts_.emplace_back(MakePart(10, PartOrigin::kInsert));
  PartStore& store = nodes_[0]->GetStore();
  ASSERT_TRUE(world_.RunTask(store.WaitUntilDurable(store.AddPart(part).value())).ok());
  ++version_;
  ApplyManifest(*nodes_[0]);
  SimulatedDisk& disk = processes_[0]->GetDisk();
  for (const auto& [path, bytes] : disk.TakeSnapshot().files) {
    const size_t offset = bytes.find(part->GetMemoryBytes());
    if (offset != std::string::npos) disk.CorruptByte(path, offset);
  }

  nodes_[0]->GetReplicas().front().ReportReadError(part->GetInfo().id, absl::DataLossError(""));
  world_.RunFor(1s);
  EXPECT_EQ(nodes_[0]->GetReport().quarantined_part_count(), 1);
}

TEST_F(SeedingTest, DropsAPartThatIsReplacedInTransitAndPinsNothing) {
  StartSeeding(1, 10 * kKiB);
  const size_t donor = RunUntilHalfIsSent();
  const uint64_t sent_bytes = SumSentBytes();
  ReplacePart(0, MakePart(10));
  world_.RunFor(1s);
  EXPECT_THAT(ListFiles(donor, kPartsDirectoryName), SizeIs(1));
  ExpectCompleteCopy();
  EXPECT_LE(SumSentBytes(), sent_bytes + SumPartSizes() + kChunkSize);
}

TEST_F(SeedingTest, RemovesThePartialFileOfAPartThatWasReplacedDuringAnOutage) {
  StartSeeding(1, 100 * kKiB);
  RunUntilHalfIsSent();
  CrashNode(kDonorCount);
  ASSERT_THAT(ListFiles(kDonorCount, kStagingDirectoryName), SizeIs(1));
  parts_.clear();
  ++version_;
  StartNode(kDonorCount);
  ExpectCompleteCopy();
}

TEST_F(SeedingTest, CopiesAPartThatTwoReplicasShareOnce) {
  shard_count_ = 2;
  StartSeeding(3, kMiB);
  ExpectCompleteCopy();
  EXPECT_EQ(SumSentBytes(), SumPartSizes());
}

TEST_F(SeedingTest, StopsPacingWhenTheShardLosesItsQuorum) {
  StartSeeding(2, kKiB);
  world_.RunFor(5s);
  EXPECT_LE(SumSentBytes(), kDonorCount * kChunkSize);
  CrashNode(0);
  CrashNode(1);
  world_.RunFor(5s);
  EXPECT_TRUE(GetRecipient().GetReport().is_seeded());
}

TEST_F(SeedingTest, SlowsDownForTheRecipientsLookupsOnlyIfItServesAReplica) {
  StartSeeding(12, kMiB);
  const auto measure_sent_bytes = [&] {
    uint64_t sent_bytes = 0;
    for (int interval = 0; interval < 50; ++interval) {
      if (interval == 40) sent_bytes = SumSentBytes();
      GetRecipient().GetPacer().RecordLookup(1s);
      world_.RunFor(50ms);
    }
    return SumSentBytes() - sent_bytes;
  };
  EXPECT_GT(measure_sent_bytes(), kMiB);

  // It now heals while it serves, and its steady lookups are fast.
  for (int count = 0; count < 10'000; ++count) GetRecipient().GetPacer().RecordLookup(1ms);
  options_.max_live_backlog_bytes = 0;
  proto::Shard shard = topology_->GetMessage().shards(0);
  shard.mutable_replicas(kDonorCount)->set_state(proto::REPLICA_STATE_ACTIVE);
  ShardState& state = GetRecipient().GetReplicas().front().GetState();
  state.UpdateAssignment(shard);
  state.MarkCaughtUp();
  EXPECT_LT(measure_sent_bytes(), kMiB / 4);
  EXPECT_THAT(state.GetIncompleteParts(), Not(IsEmpty()));
}

TEST_F(SeedingTest, AdoptsAMergeUnpacedOnlyIfItHoldsMostOfTheInputs) {
  StartSeeding(2, kMiB);
  ExpectCompleteCopy();
  SetTopology(kKiB);
  ReplacePart(1, MakePart(10'000));
  const PartPointer declined_output = MakePart(20'000);
  OfferMerge({parts_[1]}, *declined_output);
  EXPECT_FALSE(GetRecipient().GetStore().HasPart(declined_output->GetInfo().id));
  const PartPointer adopted_output = MakePart(20'000);
  OfferMerge(parts_, *adopted_output);
  EXPECT_TRUE(GetRecipient().GetStore().HasPart(adopted_output->GetInfo().id));
}

TEST_F(SeedingTest, ReplicaThatWasCutOffReportsItsWholeBacklogAtOnce) {
  StartDonors(1, kMiB);
  TestNode& node = *nodes_[0];
  ShardState& state = node.GetReplicas().front().GetState();
  state.MarkCaughtUp();
  state.MarkCurrent(node.GetTime());
  EXPECT_TRUE(node.GetReport().is_caught_up());
  const auto add_missing_part = [&] {
    parts_.push_back(MakePart(10));
    ++version_;
    ApplyManifest(node);
    state.MarkCurrent(node.GetTime());
  };

  CrashNode(1);
  CrashNode(2);
  world_.RunFor(3s);
  EXPECT_FALSE(node.GetReport().is_caught_up());
  add_missing_part();
  EXPECT_TRUE(node.GetReport().is_caught_up());
  EXPECT_EQ(node.GetReport().missing_part_count(), 1);
  // A part that has just committed is still exempt.
  add_missing_part();
  EXPECT_EQ(node.GetReport().missing_part_count(), 1);
}

TEST_F(SeedingTest, LostInsertPartsDoNotFillTheMergeBacklog) {
  options_.write.max_unmerged_parts = 300;
  StartDonors(0, 16 * kMiB);
  proto::ManifestUpdate update;
  update.set_version(++version_);
  update.mutable_position()->set_index(version_);
  update.mutable_snapshot()->set_version(version_);
  for (size_t index = 0; index < options_.write.max_unmerged_parts; ++index) {
    const ManifestEntry entry{.part = MakePart(1, PartOrigin::kInsert)->GetInfo(),
                              .insert_versions = {1, 1}};
    ToProto(entry, update.mutable_snapshot()->add_entries());
  }
  for (size_t index = 0; index < kDonorCount; ++index) {
    nodes_[index]->GetReplicas().front().GetState().ApplyUpdate(update);
  }
  EXPECT_TRUE(nodes_[0]->GetReport().is_merge_backlog_full());
  world_.RunFor(10s);
  EXPECT_EQ(nodes_[0]->GetReport().missing_part_count(), options_.write.max_unmerged_parts);
  EXPECT_FALSE(nodes_[0]->GetReport().is_merge_backlog_full());
}

TEST_F(SeedingTest, CopyIsNotPacedWhileFailedDisksLeaveNoQuorum) {
  StartDonors(2, 16 * kKiB);
  for (size_t index = 1; index < kDonorCount; ++index) nodes_[index]->SetDiskFailed(true);
  world_.RunFor(1s);
  StartNode(kDonorCount);
  world_.RunFor(10s);
  EXPECT_EQ(nodes_[kDonorCount]->GetReport().missing_part_count(), 0);
}

TEST_F(SeedingTest, InsertPartOnAHungDiskDoesNotHoldItsRequest) {
  StartDonors(1, kMiB);
  processes_[0]->GetWorkerOptions().sync_delay = {1h, 1h};
  proto::ReplicateRequest request;
  request.mutable_state()->set_shard_id(1);
  request.mutable_state()->set_replica_id(2);
  request.mutable_state()->set_incarnation(kIncarnation);
  request.set_part(std::string(MakePart(10, PartOrigin::kInsert)->GetMemoryBytes()));
  const TimePoint start_time = nodes_[0]->GetTime();
  const auto response = world_.RunTask(
      nodes_[0]->GetReplicas().front().HandlePeerRequest<proto::HoldResponse>(request));
  EXPECT_FALSE(response.value().is_holder());
  EXPECT_GT(nodes_[0]->GetTime() - start_time, 2s);
  EXPECT_LT(nodes_[0]->GetTime() - start_time, 1min);
}

TEST_F(SeedingTest, SplitAndMergeKeepOneCopyOfEachReceipt) {
  StartDonors(1, kMiB);
  Clock& clock = processes_[0]->GetRuntime().clock;
  ShardState& state = nodes_[0]->GetReplicas().front().GetState();
  const SharedTopology topology = std::make_shared<Topology>(proto::Topology());
  WriteReceipts original(clock, topology, state);
  original.AddPart(parts_[0]->GetInfo().id, {{.write_id = 1, .inserted_count = 5}});
  original.AddPart(MakePart(1)->GetInfo().id, {{.write_id = 2, .inserted_count = 7}});
  WriteReceipts merged(clock, topology, state);
  for (int count = 0; count < 2; ++count) {
    WriteReceipts half(clock, topology, state);
    half.InheritParts(original);
    merged.InheritParts(half);
  }
  EXPECT_EQ(merged.GetReceiptCount(), 1);
  EXPECT_EQ(merged.FindReceipt(1).inserted_count, 5);
  EXPECT_EQ(merged.FindReceipt(2).inserted_count, 0) << "its part has not committed";

  world_.RunFor(5s);
  state.GetChangeSignal().NotifyAll();
  world_.RunFor(1ms);
  EXPECT_LT(merged.FindReceipt(2).history, 1s) << "no history before cluster version 4";
}

TEST_F(SeedingTest, SyncAtTheTimestampOfAStrongReadDoesNotConfirmIt) {
  StartDonors(1, kMiB);
  Replica& replica = nodes_[0]->GetReplicas().front();
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  const TimePoint sync_time = nodes_[0]->GetTime();
  replica.GetState().MarkCurrent(sync_time);
  std::optional<Status> status;
  TaskScope read;
  read.Spawn(World::StoreResult(replica.WaitUntilFresh(options), status));
  ASSERT_EQ(nodes_[0]->GetTime(), sync_time);
  world_.RunFor(1ms);
  EXPECT_EQ(status, std::nullopt);
  replica.GetState().MarkCurrent(nodes_[0]->GetTime());
  world_.RunFor(1ms);
  EXPECT_EQ(status, OkStatus());
}

}  // namespace
}  // namespace waybill
