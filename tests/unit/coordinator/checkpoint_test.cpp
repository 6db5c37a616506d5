#include "coordinator/log/checkpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "unit/coordinator/checkpointed_cluster.h"

namespace waybill {
namespace {

using testing::HasSubstr;

TEST(CheckpointTest, RoundRewritesOnlyChangedPages) {
  CheckpointedCluster cluster(2, 10);
  cluster.AddParts(1000, 3);
  EXPECT_GT(cluster.CompleteRound().size(), 200);
  cluster.AddParts(5, 2);
  std::vector<std::string> keys = cluster.CompleteRound();
  std::erase(keys, "root");
  EXPECT_THAT(keys, testing::AllOf(testing::Contains("shard/1/0"), testing::Each("shard/1/0")));
}

TEST(CheckpointTest, RoundCompletesAlthoughTheAppenderRestartsAfterEachAppend) {
  CheckpointedCluster cluster(2, 10);
  cluster.AddParts(1000, 3);
  const LogIndex index = cluster.GetState().GetIndex();
  for (int count = 0; count < 200; ++count) {
    ClusterState state = *cluster.RestoreState();
    CheckpointWriter writer(10);
    cluster.StartNewRun();
    cluster.Append(writer, &state);
  }
  EXPECT_GT(cluster.GetState().GetFirstRetainedIndex(), index);
  EXPECT_TRUE(DescribeState(*cluster.RestoreState()) == DescribeState(cluster.GetState()));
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
