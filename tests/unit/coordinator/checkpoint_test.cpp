#include "coordinator/checkpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "manifest/topology_delta.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

using testing::HasSubstr;

// Everything that a restore must reproduce.
std::string DescribeState(const ClusterState& state) {
  std::string text =
      fmt::format("{} {} {} {} {} {} {}", state.GetIndex(), state.GetRecordChecksum(),
                  state.GetHistoryId(), state.GetHistoryRunCount(), state.GetFirstRetainedIndex(),
                  state.GetAppenderAddress(), state.GetCheckpoint().ShortDebugString());
  text += state.GetTopology()->GetMessage().SerializeAsString();
  for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
    const ShardMetadata& metadata = *state.FindShard(shard.id());
    text += metadata.GetManifest().MakeSnapshot().SerializeAsString();
    proto::ManifestSnapshot header_page;
    metadata.FillPage(ShardMetadata::kHeaderPageNumber, &header_page);
    text += header_page.SerializeAsString();
    text += fmt::format("{} {}", metadata.GetTotals().row_count, metadata.GetTotals().byte_count);
  }
  proto::StatePage operations_page;
  state.FillPage({proto::PAGE_KIND_OPERATIONS}, operations_page);
  return text + operations_page.SerializeAsString();
}

// A cluster whose appends go through a CheckpointWriter into an in-memory store.
class CheckpointedCluster : public TestCluster {
 public:
  static constexpr size_t kRetainedEditCount = 1000;

  CheckpointedCluster(uint32_t shard_count, uint64_t interval_records)
      : TestCluster(shard_count, 3, kRetainedEditCount), writer_(interval_records) {
    LogIndex index = kFirstLogIndex;
    for (const std::string& record : GetRecords()) records_[index++] = record;
  }

  // Appends the record being built. If state is set, it supplies the pages and is advanced too.
  LogAppend Append(CheckpointWriter& writer, ClusterState* state = nullptr) {
    proto::LogRecord record = FinishRecord();
    LogAppend append = writer.MakeAppend(state != nullptr ? *state : GetState(), record);
    size_t byte_count = append.record.size();
    for (const CheckpointPage& page : append.pages) {
      byte_count += page.key.size() + page.value.size();
      pages_[page.key] = page.value;
      if (page.value.empty()) pages_.erase(page.key);
      if (page.IsPrefixDeletion()) {
        std::erase_if(pages_,
                      [&](const auto& stored) { return stored.first.starts_with(page.key); });
      }
    }
    EXPECT_LE(byte_count, LogAppend::kMaxByteCount);
    EXPECT_LE(append.pages.size(), LogAppend::kMaxPageCount);
    records_[append.index] = append.record;
    records_.erase(records_.begin(), records_.lower_bound(append.trim_before));
    ApplyRecord(append.record);
    if (state != nullptr) EXPECT_TRUE(state->ApplyRecord(append.record).ok());
    return append;
  }

  LogAppend Append() {
    LogAppend append = Append(writer_);
    writer_.ConfirmAppend();
    return append;
  }

  // Returns the keys of the pages written until a round that starts after this call completes.
  std::vector<std::string> CompleteRound() {
    std::vector<std::string> keys;
    for (const LogIndex index = GetState().GetIndex();
         GetState().GetCheckpoint().index() < index;) {
      for (const CheckpointPage& page : Append().pages) keys.push_back(page.key);
    }
    return keys;
  }

  // Appends a merge chain that ends in part_count parts of the given level.
  void AddParts(size_t part_count, uint32_t level) {
    proto::CommitRequest request = MakeInsert(1, part_count);
    for (uint32_t next_level = 1; next_level <= level + 1; ++next_level) {
      ASSERT_EQ(**GetBuilder().AddCommit(request), proto::COMMIT_OUTCOME_COMMITTED);
      Append();
      request = MakeMerge({GetAddedId(request)}, 1, next_level == level ? part_count : 1);
    }
  }

  StatusOr<ClusterState> RestoreState() const {
    Checkpoint checkpoint{.head = {GetState().GetIndex(), GetState().GetRecordChecksum()}};
    for (const auto& [key, value] : pages_) checkpoint.pages.push_back({key, value});
    ASSIGN_OR_RETURN(ClusterState state,
                     LoadCheckpoint(checkpoint, ClusterStateLoader(kRetainedEditCount)));
    while (state.GetIndex() < checkpoint.head.index) {
      RETURN_IF_ERROR(state.ApplyRecord(records_.at(state.GetNextIndex())));
    }
    return state;
  }

  std::map<std::string, std::string>& GetPages() { return pages_; }
  std::set<ShardId> ListStoredShardIds() const {
    std::set<ShardId> ids;
    for (const auto& [key, value] : pages_) {
      if (key.starts_with("shard/")) ids.insert(std::stoul(key.substr(key.find('/') + 1)));
    }
    return ids;
  }
  std::set<ShardId> ListLiveShardIds() const {
    std::set<ShardId> ids;
    for (const proto::Shard& shard : GetTopology().GetMessage().shards()) ids.insert(shard.id());
    return ids;
  }
  size_t GetStoredRecordCount() const { return records_.size(); }

 private:
  CheckpointWriter writer_;
  std::map<LogIndex, std::string> records_;
  std::map<std::string, std::string> pages_;
};

void AddRandomCommands(TestCluster& cluster, std::mt19937_64& random) {
  if (random() % 10 == 0) {
    const auto request = cluster.MakeRegistration(MakeNodeName(1 + random() % 6));
    ASSERT_TRUE(**cluster.GetBuilder().AddRegistration(request));
    return;
  }
  for (const proto::Shard& shard : cluster.GetTopology().GetMessage().shards()) {
    if (random() % 2 == 0) {
      ASSERT_TRUE(cluster.GetBuilder().AddCommit(cluster.MakeInsert(shard.id())).value().ok());
    }
    std::vector<PartId> inputs;
    for (const auto& [id, entry] : cluster.GetManifest(shard.id()).GetEntries()) {
      if (random() % 12 == 0) inputs.push_back(id);
    }
    if (inputs.size() < 2) continue;
    const auto merge = cluster.MakeMerge(inputs, shard.id(), 1 + random() % 2);
    ASSERT_TRUE(cluster.GetBuilder().AddCommit(merge).value().ok());
  }
}

// Most of these commands are refused.
proto::TopologyCommand MakeRandomCommand(const ClusterState& state, std::mt19937_64& random) {
  const Topology& topology = *state.GetTopology();
  const auto& shards = topology.GetMessage().shards();
  const auto choose_node_id = [&] { return NodeId(1 + random() % 6); };
  auto kind = proto::ShardChangeKind(1 + random() % proto::ShardChangeKind_MAX);
  // Additions are rare, because they prevent cutovers.
  if (kind == proto::SHARD_CHANGE_KIND_ADD && random() % 4 != 0)
    kind = proto::SHARD_CHANGE_KIND_MERGE;
  if (kind == proto::SHARD_CHANGE_KIND_SPLIT && shards.size() > 10) return {};
  const ShardId shard_id = shards[int(random() % shards.size())].id();
  proto::TopologyCommand command = MakeShardCommand(topology, kind, shard_id, choose_node_id());
  if (random() % 8 == 0) command.clear_shard_change();
  if (random() % 8 == 0) command.mutable_settings()->set_max_concurrent_seeds(1 + random() % 9);
  if (random() % 8 == 0) {
    const char seed = char(random());
    *command.mutable_key_change() =
        random() % 2 == 0 ? MakeKeyAddition(seed) : MakeKeyRevocation(seed);
  }
  if (random() % 16 == 0) command.set_drained_node_id(choose_node_id());
  if (random() % 4 == 0) command.set_undrained_node_id(choose_node_id());
  if (random() % 64 == 0) command.set_forgotten_node_id(6);
  if (random() % 2 == 0) return command;
  const auto operation = state.GetOperations().lower_bound(random() % 64);
  if (operation == state.GetOperations().end() || HasFinished(operation->second)) {
    command.MergeFrom(MakeOperationCommand(random()));
    // Large operations are evicted within a run of the test.
    command.mutable_operation()->mutable_error()->resize(random() % (16 * kKiB), 'e');
  } else {
    command.MergeFrom(
        MakeStateChangeCommand(operation->second, proto::OperationState(random() % 5)));
  }
  return command;
}

// Keeps the manifest small, so that a run of the test has many rounds.
void AddRandomCommits(TestCluster& cluster, const proto::Shard& shard, std::mt19937_64& random) {
  std::vector<proto::CommitRequest> requests;
  if (random() % 2 == 0) {
    proto::HashRange& range = *requests.emplace_back(cluster.MakeInsert(shard.id()))
                                   .mutable_added(0)
                                   ->mutable_hash_range();
    if (random() % 2 == 0) range.set_last(range.first());
  }
  const bool rewrites_shared_parts = random() % 3 == 0;
  std::vector<PartId> inputs;
  for (const auto& [id, entry] : cluster.GetManifest(shard.id()).GetEntries()) {
    if (random() % 2 == 0 || (rewrites_shared_parts && !entry.IsWhollyVisible())) {
      inputs.push_back(id);
    }
  }
  if (!inputs.empty()) requests.push_back(cluster.MakeMerge(inputs, shard.id(), 1));
  if (inputs.size() > 1) requests.back() = cluster.MakeMerge(inputs, shard.id(), 1 + random() % 2);
  for (const proto::CommitRequest& request : requests) {
    const Decision<proto::CommitOutcome> decision = cluster.GetBuilder().AddCommit(request);
    if (decision) ASSERT_EQ(decision->status(), OkStatus());
  }
}

void AddRandomTopologyChanges(TestCluster& cluster, std::mt19937_64& random) {
  if (random() % 10 == 0) {
    const NodeId node_id = 1 + random() % 6;
    const proto::Process* process = cluster.GetTopology().FindProcessByName(MakeNodeName(node_id));
    if (process != nullptr && process->role() == proto::ROLE_REMOVED) return;
    ASSERT_TRUE(
        **cluster.GetBuilder().AddRegistration(cluster.MakeRegistration(MakeNodeName(node_id))));
    return;
  }
  for (int attempt = 0; attempt < 4; ++attempt) {
    cluster.GetBuilder().AddTopologyCommand(MakeRandomCommand(cluster.GetState(), random));
  }
  for (const proto::Shard& shard : cluster.GetTopology().GetMessage().shards()) {
    if (random() % 2 == 0) AddRandomCommits(cluster, shard, random);
  }
}

// The parts end up to 40 records ahead of the cutoff, and each shard splits once.
void AddRandomExpiries(TestCluster& cluster, std::mt19937_64& random) {
  const Topology& topology = cluster.GetTopology();
  RecordBuilder& builder = cluster.GetBuilder();
  const auto now_us = int64_t(cluster.GetState().GetIndex());
  if (random() % 20 == 0) {
    builder.AddTopologyCommand(
        MakeShardCommand(topology, proto::SHARD_CHANGE_KIND_SPLIT, 1 + random() % 6));
  }
  if (random() % 4 == 0) builder.AddTopologyCommand(MakeCutoffCommand(topology, now_us));
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (random() % 20 == 0) builder.AddExpiries(now_us);
    const Manifest::EntryMap& entries = cluster.GetManifest(shard.id()).GetEntries();
    // Repeated rewrites move an entry from the header page to a hashed one.
    const bool is_rewrite = !entries.empty() && random() % 4 != 0;
    proto::CommitRequest request = is_rewrite
                                       ? cluster.MakeMerge({entries.rbegin()->first}, shard.id())
                                       : cluster.MakeInsert(shard.id());
    ToProto(is_rewrite ? entries.rbegin()->second.part.time_range
                       : TimeRange{0, now_us - 5 + int64_t(random() % 45)},
            request.mutable_added(0)->mutable_time_range());
    if (const auto decision = builder.AddCommit(request)) ASSERT_EQ(decision->status(), OkStatus());
  }
}

// Two appenders take turns, lose replies and appends, and restart from the checkpoint.
class CheckpointRestoreTest : public testing::TestWithParam<uint64_t> {
 protected:
  void RunAppends(int count, void (*add_commands)(TestCluster&, std::mt19937_64&)) {
    for (int step = 0; step < count; ++step) {
      if (random_() % 8 == 0) {
        active_ = 1 - active_;
        cluster_.StartNewRun();
      }
      if (random_() % 8 == 0) {
        proto::LogRecord lost_record = cluster_.FinishRecord();
        writers_[active_].MakeAppend(states_[active_], lost_record);
      }
      add_commands(cluster_, random_);
      const LogAppend append = cluster_.Append(writers_[active_], &states_[active_]);
      if (random_() % 8 != 0) writers_[active_].ConfirmAppend();
      ASSERT_TRUE(states_[1 - active_].ApplyRecord(append.record).ok());

      StatusOr<ClusterState> restored = cluster_.RestoreState();
      ASSERT_TRUE(restored.ok()) << restored.status();
      ASSERT_TRUE(DescribeState(*restored) == DescribeState(cluster_.GetState()))
          << "step " << step;
      ASSERT_NO_FATAL_FAILURE(CheckTopologyDeltas(*restored));
      if (random_() % 16 == 0 && has_restarts_) {
        states_[active_] = *std::move(restored);
        writers_[active_] = CheckpointWriter(interval_records_);
      }
    }
  }

  // A node may have received later topologies while its request was in flight.
  void CheckTopologyDeltas(const ClusterState& restored) {
    topologies_.push_back(cluster_.GetState().GetTopology());
    const proto::Topology& expected = topologies_.back()->GetMessage();
    const size_t age = random_() % std::min<size_t>(topologies_.size(), 16);
    const LogIndex version = topologies_.rbegin()[ptrdiff_t(age)]->GetVersion();
    const Topology& base = *topologies_.rbegin()[ptrdiff_t(random_() % (age + 1))];
    if (!cluster_.GetState().HasTopologyDeltaAfter(version)) {
      ASSERT_FALSE(restored.HasTopologyDeltaAfter(version));
      return;
    }
    ASSERT_EQ(
        ApplyTopologyDelta(base.GetMessage(), MakeTopologyDelta(expected, version)).DebugString(),
        expected.DebugString());
  }

  // Appends empty records until a round that starts after this call completes.
  void CompleteRound() {
    const ClusterState& state = cluster_.GetState();
    for (const LogIndex index = state.GetIndex(); state.GetCheckpoint().index() < index;) {
      ASSERT_NO_FATAL_FAILURE(RunAppends(1, [](TestCluster&, std::mt19937_64&) {}));
    }
  }

  std::mt19937_64 random_{GetParam()};
  const uint64_t interval_records_ = 1 + random_() % 20;
  CheckpointedCluster cluster_{6, interval_records_};
  std::vector<CheckpointWriter> writers_{2, CheckpointWriter(interval_records_)};
  std::vector<ClusterState> states_{2, cluster_.GetState()};
  std::vector<SharedTopology> topologies_;
  size_t active_ = 0;
  bool has_restarts_ = true;
};

TEST_P(CheckpointRestoreTest, RestoresTheExactStateAfterEveryAppend) {
  RunAppends(250, AddRandomCommands);
  EXPECT_LT(cluster_.GetStoredRecordCount(), 200);
}

TEST_P(CheckpointRestoreTest, RestoresTheExactStateAcrossTopologyChanges) {
  ASSERT_NO_FATAL_FAILURE(RunAppends(400, AddRandomTopologyChanges));
  EXPECT_GT(cluster_.GetTopology().GetMessage().last_shard_id(), 16);

  // One round ends the need for the pages of replaced shards, and the next one deletes them.
  has_restarts_ = false;  // Each restart begins the round again.
  CompleteRound();
  CompleteRound();
  EXPECT_EQ(cluster_.ListStoredShardIds(), cluster_.ListLiveShardIds());
  for (size_t count = cluster_.GetTopology().GetMessage().last_shard_id(); count > 0; --count) {
    cluster_.AppendRecord();
  }
  EXPECT_EQ(cluster_.GetState().CountReplacedEntries(), 0);
}

TEST_P(CheckpointRestoreTest, RestoresTheExactStateAcrossExpiries) {
  ASSERT_NO_FATAL_FAILURE(RunAppends(200, AddRandomExpiries));
  EXPECT_GT(cluster_.GetState().FindLowestCutoff(), int64_t{kFirstLogIndex} + 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointRestoreTest, testing::Range<uint64_t>(1, 21));

TEST(TopologyDeltaTest, NamesEveryFieldOfTheTopology) {
  EXPECT_EQ(proto::Topology::descriptor()->field_count(), 11) << "update MakeTopologyDelta";
}

TEST(CheckpointTest, RoundRewritesOnlyChangedPages) {
  CheckpointedCluster cluster(2, 10);
  cluster.AddParts(1000, 3);
  EXPECT_GT(cluster.CompleteRound().size(), 200);
  cluster.AddParts(5, 2);
  std::vector<std::string> keys = cluster.CompleteRound();
  std::erase(keys, "root");
  EXPECT_THAT(keys, testing::AllOf(testing::Contains("shard/1/0"), testing::Each("shard/1/0")));
}

TEST(CheckpointTest, YoungEntriesOverflowFromTheHeaderPage) {
  CheckpointedCluster cluster(1, 10);
  for (int index = 0; index < 60; ++index) cluster.AddParts(250, 1);
  cluster.CompleteRound();
  EXPECT_LT(cluster.GetPages().at("shard/1/0").size(), 100 * kKiB);
  EXPECT_TRUE(DescribeState(*cluster.RestoreState()) == DescribeState(cluster.GetState()));
}

TEST(CheckpointTest, HistoryAndProcessesSpanSeveralPages) {
  CheckpointedCluster cluster(1, 50);
  const proto::LogPosition first_position = cluster.GetState().GetPosition();
  for (NodeId index = 0; index < ClusterState::kHistoryRunsPerPage + 100; ++index) {
    cluster.StartNewRun();
    const auto request = cluster.MakeRegistration(MakeNodeName(1 + index % 300));
    ASSERT_TRUE(**cluster.GetBuilder().AddRegistration(request));
    cluster.Append();
  }
  cluster.CompleteRound();
  EXPECT_TRUE(cluster.GetPages().contains("history/1"));
  EXPECT_TRUE(cluster.GetPages().contains("processes/2"));
  const ClusterState restored = *cluster.RestoreState();
  EXPECT_TRUE(DescribeState(restored) == DescribeState(cluster.GetState()));
  EXPECT_TRUE(restored.CheckPosition(first_position).ok());
}

TEST(CheckpointTest, LargestClusterFitsIntoItsAppends) {
  CheckpointedCluster cluster(kMaxShardCount, 1);
  EXPECT_LE(cluster.GetRecords().front().size(), LogAppend::kMaxByteCount);
  EXPECT_GT(cluster.CompleteRound().size(), kMaxShardCount);
}

TEST(CheckpointTest, ReplayRefillsTheRecentEdits) {
  CheckpointedCluster cluster(1, 20);
  cluster.AddParts(1, 0);
  cluster.CompleteRound();
  proto::ShardCursor cursor;
  cursor.set_shard_id(1);
  cursor.set_version(cluster.GetManifest().GetVersion());
  cluster.AddParts(1, 2);
  proto::ManifestUpdate update;
  ASSERT_TRUE(cluster.RestoreState()->FillUpdate(cursor, &update).ok());
  EXPECT_EQ(ReceiveUpdate(update).edits_size(), 3);
}

TEST(CheckpointTest, RoundSkipsTheShardsThatWereReplacedBeforeIt) {
  CheckpointedCluster cluster(1, 20);
  cluster.AddParts(1000, 3);
  for (const ShardId id : {1, 2, 4}) {
    const auto split = MakeShardCommand(cluster.GetTopology(), proto::SHARD_CHANGE_KIND_SPLIT, id);
    ASSERT_TRUE(cluster.GetBuilder().AddTopologyCommand(split).value().ok());
    cluster.Append();
  }
  cluster.CompleteRound();
  EXPECT_EQ(cluster.ListStoredShardIds(), cluster.ListLiveShardIds());
  EXPECT_THAT(cluster.CompleteRound(),
              testing::ElementsAre("shard/1/", "shard/2/", "shard/4/", "root"));
}

TEST(CheckpointTest, EditsOfOnlyTheLastReplacedShardsOutliveTheirPages) {
  CheckpointedCluster cluster(100, 10);
  const auto get_final_version = [&](ShardId shard_id) {
    proto::ShardCursor cursor;
    cursor.set_shard_id(shard_id);
    cursor.set_version(kFirstLogIndex);
    proto::ManifestUpdate update;
    EXPECT_EQ(cluster.GetState().FillUpdate(cursor, &update), OkStatus());
    return update.version();
  };
  for (ShardId id = 1; id <= 100; ++id) {
    const auto split = MakeShardCommand(cluster.GetTopology(), proto::SHARD_CHANGE_KIND_SPLIT, id);
    ASSERT_TRUE(cluster.GetBuilder().AddTopologyCommand(split).value().ok());
    cluster.Append();
  }
  const LogIndex last_cutover_index = cluster.GetState().GetIndex();
  cluster.CompleteRound();
  cluster.CompleteRound();
  EXPECT_EQ(cluster.ListStoredShardIds(), cluster.ListLiveShardIds());
  for (int count = 0; count < 100; ++count) cluster.Append();
  EXPECT_EQ(get_final_version(1), 0);
  EXPECT_EQ(get_final_version(100), last_cutover_index);
}

TEST(CheckpointTest, AnyMissingCorruptOrMisplacedPageIsDataLoss) {
  CheckpointedCluster cluster(2, 10);
  cluster.AddParts(10, 3);
  cluster.CompleteRound();
  const std::map<std::string, std::string> pages = cluster.GetPages();
  ASSERT_TRUE(cluster.RestoreState().ok());
  for (const auto& [key, value] : pages) {
    SCOPED_TRACE(key);
    for (const std::string& corrupt_value : {value.substr(1), value.substr(0, 3)}) {
      cluster.GetPages()[key] = corrupt_value;
      EXPECT_THAT(cluster.RestoreState().status().ToString(), HasSubstr("is corrupt"));
    }
    if (key != "root") {
      cluster.GetPages()[key] = pages.at("root");
      EXPECT_THAT(cluster.RestoreState().status().ToString(), HasSubstr("is stored under"));
      cluster.GetPages().erase(key);
      EXPECT_EQ(cluster.RestoreState().status().code(), StatusCode::kDataLoss);
    }
    cluster.GetPages() = pages;
  }
}

}  // namespace
}  // namespace waybill
