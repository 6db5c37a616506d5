#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

class ClusterStateTest : public testing::Test, public TestCluster {
 protected:
  proto::ManifestUpdate GetUpdate(LogIndex version) const {
    proto::ShardCursor cursor;
    cursor.set_shard_id(1);
    cursor.set_version(version);
    proto::ManifestUpdate update;
    EXPECT_TRUE(GetState().FillUpdate(cursor, &update).ok());
    update = ReceiveUpdate(update);
    EXPECT_EQ(GetState().GetUpdateSize(cursor),
              update.edits_size() + update.snapshot().entries_size());
    return update;
  }
  StatusCode ApplyToCopy(const proto::LogRecord& record) const {
    return ClusterState(GetState()).ApplyRecord(record.SerializeAsString()).code();
  }
};

TEST_F(ClusterStateTest, FirstRecordGivesEachShardAVersionAndAUniqueHead) {
  for (const ShardId id : {1, 2}) {
    EXPECT_EQ(GetManifest(id).GetVersion(), kFirstLogIndex);
    EXPECT_EQ(GetManifest(id).GetHead().GetCreator(), 0);
    EXPECT_NE(GetManifest(id).GetHead(), PartId{});
  }
  EXPECT_NE(GetManifest(1).GetHead(), GetManifest(2).GetHead());
}

TEST_F(ClusterStateTest, UpdateHasEditsWhileTheyAreRetainedAndOtherwiseASnapshot) {
  std::vector<LogIndex> versions;
  for (int index = 0; index < 10; ++index) {
    InsertPart(1);
    versions.push_back(GetState().GetIndex());
    InsertPart(2);
  }
  const proto::ManifestUpdate update = GetUpdate(versions[1]);
  ASSERT_EQ(update.edits_size(), 8);
  EXPECT_FALSE(update.has_snapshot());
  EXPECT_EQ(update.edits(0).version(), versions[2]);
  EXPECT_EQ(update.version(), versions[9]);
  EXPECT_EQ(update.position().index(), versions[9] + 1);
  EXPECT_TRUE(GetUpdate(versions[9]).edits().empty());
  EXPECT_FALSE(GetUpdate(versions[9]).has_snapshot());
  for (const LogIndex version : {LogIndex{0}, versions[0], versions[5] + 1}) {
    EXPECT_EQ(GetUpdate(version).snapshot().entries_size(), 10);
  }
}

TEST_F(ClusterStateTest, UpdateSizeCountsEveryOutputOfAMerge) {
  const PartId input_id = InsertPart(1, /*row_count=*/500);
  proto::ShardCursor cursor;
  cursor.set_shard_id(1);
  cursor.set_version(GetState().GetIndex());
  CommitPart(MakeMerge({input_id}, 1, /*output_count=*/300));
  InsertPart(1);
  EXPECT_EQ(GetState().GetUpdateSize(cursor), 301);
}

TEST_F(ClusterStateTest, PositionMustBeInTheHistory) {
  const proto::LogPosition old_run = GetState().GetPosition();
  StartNewRun();
  AppendRecord();
  const proto::LogPosition new_run = GetState().GetPosition();
  const auto is_valid = [&](LogIndex index, uint64_t history_id) {
    proto::LogPosition position;
    position.set_index(index);
    position.set_history_id(history_id);
    return GetState().CheckPosition(position).ok();
  };
  EXPECT_TRUE(is_valid(0, 0));
  EXPECT_TRUE(is_valid(old_run.index(), old_run.history_id()));
  EXPECT_TRUE(is_valid(new_run.index(), new_run.history_id()));
  EXPECT_FALSE(is_valid(new_run.index(), old_run.history_id()));
  EXPECT_FALSE(is_valid(old_run.index(), new_run.history_id()));
  EXPECT_FALSE(is_valid(new_run.index() + 1, new_run.history_id()));
  EXPECT_FALSE(is_valid(1, old_run.history_id()));
}

TEST_F(ClusterStateTest, RefusesARecordThatDoesNotBelongNext) {
  ASSERT_TRUE(GetBuilder().AddCommit(MakeInsert()).value().ok());
  const proto::LogRecord valid = FinishRecord();
  const auto apply_changed = [&](auto change) {
    proto::LogRecord record = valid;
    change(record);
    return ApplyToCopy(record);
  };
  EXPECT_EQ(ApplyToCopy(valid), StatusCode::kOk);
  EXPECT_EQ(apply_changed([](auto& record) { record.set_index(record.index() + 1); }),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(apply_changed([](auto& record) { record.set_previous_checksum(1); }),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(apply_changed([](auto& record) { record.set_cluster_id(1); }),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(apply_changed([](auto& record) { record.set_format_version(99); }),
            StatusCode::kUnimplemented);
  EXPECT_EQ(apply_changed([](auto& record) { record.set_entry_digest(1); }), StatusCode::kDataLoss);
  EXPECT_EQ(apply_changed([](auto& record) { record.mutable_shards(0)->set_shard_id(9); }),
            StatusCode::kDataLoss);
}

RC_GTEST_PROP(LogRecordTest, CorruptRecordIsRefusedByTheNextOneAtTheLatest, ()) {
  const google::protobuf::LogSilencer silencer;
  TestCluster cluster;
  cluster.CommitPart(cluster.MakeMerge({cluster.InsertPart(), cluster.InsertPart()}));
  cluster.AppendRecord();
  std::vector<std::string> records = cluster.GetRecords();
  const auto index = *rc::gen::resize(100, rc::gen::inRange<size_t>(0, records.size() - 1));
  const auto offset = *rc::gen::resize(100, rc::gen::inRange<size_t>(0, records[index].size()));
  records[index][offset] ^= *rc::gen::nonZero<char>();
  ClusterState state;
  size_t applied_count = 0;
  while (applied_count < records.size() && state.ApplyRecord(records[applied_count]).ok()) {
    ++applied_count;
  }
  RC_ASSERT(applied_count == index || applied_count == index + 1);
}

}  // namespace
}  // namespace waybill
