#include "coordinator/checkpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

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
    text += metadata.MakePage(ShardMetadata::kHeaderPageNumber).SerializeAsString();
    text += fmt::format("{} {}", metadata.GetTotals().row_count, metadata.GetTotals().byte_count);
  }
  return text;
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
    ASSIGN_OR_RETURN(ClusterState state, LoadCheckpoint(checkpoint, kRetainedEditCount));
    while (state.GetIndex() < checkpoint.head.index) {
      RETURN_IF_ERROR(state.ApplyRecord(records_.at(state.GetNextIndex())));
    }
    return state;
  }

  std::map<std::string, std::string>& GetPages() { return pages_; }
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

class CheckpointRestoreTest : public testing::TestWithParam<uint64_t> {};

// Two appenders take turns, lose replies and appends, and restart from the checkpoint.
TEST_P(CheckpointRestoreTest, RestoresTheExactStateAfterEveryAppend) {
  std::mt19937_64 random(GetParam());
  const uint64_t interval_records = 1 + random() % 20;
  CheckpointedCluster cluster(6, interval_records);
  std::vector<CheckpointWriter> writers(2, CheckpointWriter(interval_records));
  std::vector<ClusterState> states(2, cluster.GetState());
  size_t active = 0;
  for (int step = 0; step < 250; ++step) {
    if (random() % 8 == 0) {
      active = 1 - active;
      cluster.StartNewRun();
    }
    if (random() % 8 == 0) {
      proto::LogRecord lost_record = cluster.FinishRecord();
      writers[active].MakeAppend(states[active], lost_record);
    }
    AddRandomCommands(cluster, random);
    const LogAppend append = cluster.Append(writers[active], &states[active]);
    if (random() % 8 != 0) writers[active].ConfirmAppend();
    ASSERT_TRUE(states[1 - active].ApplyRecord(append.record).ok());

    StatusOr<ClusterState> restored = cluster.RestoreState();
    ASSERT_TRUE(restored.ok()) << restored.status();
    ASSERT_TRUE(DescribeState(*restored) == DescribeState(cluster.GetState())) << "step " << step;
    if (random() % 16 == 0) {
      states[active] = *std::move(restored);
      writers[active] = CheckpointWriter(interval_records);
    }
  }
  EXPECT_LT(cluster.GetStoredRecordCount(), 200);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointRestoreTest, testing::Range<uint64_t>(1, 21));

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
  EXPECT_EQ(update.edits_size(), 3);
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
