#include "manifest/retention.h"

#include "unit/manifest/topology_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

class ExpiryTest : public TopologyFixture {
 protected:
  proto::CommitRequest MakeInsertWithin(TimeRange time_range, ShardId shard_id = 1) {
    proto::CommitRequest request = MakeInsert(shard_id);
    ToProto(time_range, request.mutable_added(0)->mutable_time_range());
    return request;
  }
  PartId InsertWithin(TimeRange time_range, ShardId shard_id = 1) {
    return CommitPart(MakeInsertWithin(time_range, shard_id));
  }
  void RaiseTopologyCutoff(int64_t cutoff_us) {
    ASSERT_EQ(SubmitTopologyCommand(MakeCutoffCommand(GetTopology(), cutoff_us)).status(),
              OkStatus());
  }
  proto::LogRecord ExpireShards(int64_t cutoff_us) {
    RaiseTopologyCutoff(cutoff_us);
    GetBuilder().AddExpiries(cutoff_us);
    return AppendRecord();
  }
};

TEST_F(ExpiryTest, DropsExactlyThePartsThatEndBelowTheCutoff) {
  InsertWithin({10, 99});
  const PartId boundary_id = InsertWithin({10, 100});
  const PartId later_id = InsertWithin({100, 200});
  const PartId head = InsertWithin({0, 1});
  ExpireShards(100);
  EXPECT_THAT(GetManifest().GetEntries(), ElementsAre(Key(boundary_id), Key(later_id)));
  EXPECT_EQ(GetManifest().GetHead(), head);
  EXPECT_EQ(GetState().FindShard(1)->GetTotals().row_count, 20);
  EXPECT_EQ(GetState().FindLowestCutoff(), 100);
  EXPECT_FALSE(GetManifest().MayHaveExpiredEntries(100));
  EXPECT_EQ(Manifest(GetManifest().MakeSnapshot()).GetCutoff(), 100);
  ExpireShards(101);
  EXPECT_THAT(GetManifest().GetEntries(), ElementsAre(Key(later_id)));
}

TEST_F(ExpiryTest, EditHasConstantSize) {
  for (int count = 0; count < 500; ++count) InsertWithin({1, 2});
  EXPECT_LT(ExpireShards(3).shards(0).ByteSizeLong(), 64);
  EXPECT_THAT(GetManifest().GetEntries(), IsEmpty());
}

TEST_F(ExpiryTest, CutoffsNeverFallAndShardsNeverPassTheTopology) {
  ExpireShards(100);
  EXPECT_THAT(ExpireShards(50).shards(), IsEmpty());
  EXPECT_EQ(GetTopology().GetCutoff(), 100);
  GetBuilder().AddExpiries(200);
  EXPECT_THAT(AppendRecord().shards(), IsEmpty());

  proto::ShardEdit edit;
  edit.set_previous_version(GetManifest().GetVersion());
  edit.set_version(GetState().GetNextIndex());
  edit.set_cutoff_us(99);
  EXPECT_EQ(GetManifest().CheckEdit(edit).code(), StatusCode::kFailedPrecondition);
}

TEST_F(ExpiryTest, CommandForAnOlderTopologyIsRefused) {
  proto::TopologyCommand command = MakeCutoffCommand(GetTopology(), 200);
  RaiseTopologyCutoff(100);
  ExpectRefusal(command, StatusCode::kFailedPrecondition, "expects topology version");
  command.clear_expected_topology_version();
  ExpectRefusal(command, StatusCode::kFailedPrecondition, "expects topology version");
}

TEST_F(ExpiryTest, ExpiryAndCommitOfOneShardTakeSeparateRecords) {
  RaiseTopologyCutoff(100);
  ASSERT_EQ(**GetBuilder().AddCommit(MakeInsert(1)), proto::COMMIT_OUTCOME_COMMITTED);
  GetBuilder().AddExpiries(100);
  EXPECT_EQ(GetBuilder().AddCommit(MakeInsert(2)), std::nullopt);
  AppendRecord();
  EXPECT_EQ(GetManifest(1).GetCutoff(), kNoCutoff);
  EXPECT_EQ(GetManifest(2).GetCutoff(), 100);
}

TEST_F(ExpiryTest, InsertThatHasExpiredMovesTheHeadWithoutAnEntry) {
  const proto::CommitRequest request = MakeInsertWithin({10, 99});
  ExpireShards(100);
  const PartId id = CommitPart(request);
  EXPECT_EQ(GetManifest().GetHead(), id);
  EXPECT_THAT(GetManifest().GetEntries(), IsEmpty());
  EXPECT_EQ(*SubmitCommit(request), proto::COMMIT_OUTCOME_COMMITTED);
}

TEST_F(ExpiryTest, MergeInFlightLosesAnExpiredOutputAndConflictsOnAnExpiredInput) {
  const auto make_merge = [this](PartId input_id, TimeRange first_range, TimeRange second_range) {
    proto::CommitRequest request = MakeMerge({input_id}, 1, 2);
    ToProto(first_range, request.mutable_added(0)->mutable_time_range());
    ToProto(second_range, request.mutable_added(1)->mutable_time_range());
    return request;
  };
  const auto expired_merge = make_merge(InsertWithin({10, 99}), {10, 20}, {30, 99});
  const auto straddling_merge = make_merge(InsertWithin({10, 200}), {10, 99}, {150, 200});
  ExpireShards(100);
  EXPECT_EQ(*SubmitCommit(expired_merge), proto::COMMIT_OUTCOME_CONFLICT);
  CommitPart(straddling_merge);
  EXPECT_THAT(GetManifest().GetEntries(),
              ElementsAre(Key(FromProto(straddling_merge.added(1).id()))));
}

TEST_F(ExpiryTest, MergeDropsOnlyRowsOfInputsThatBeginBelowItsCutoff) {
  const std::vector<PartId> input_ids = {InsertWithin({10, 200}), InsertWithin({100, 200})};
  ExpireShards(100);
  const auto submit_merge = [&](uint64_t row_count, int64_t cutoff_us) {
    proto::CommitRequest request = MakeMerge(input_ids);
    ToProto(TimeRange{100, 200}, request.mutable_added(0)->mutable_time_range());
    request.mutable_added(0)->set_row_count(row_count);
    WriteCutoff(cutoff_us, request);
    return SubmitCommit(request).status().ToString();
  };
  EXPECT_THAT(submit_merge(15, kNoCutoff), HasSubstr("the merge outputs have 15 rows"));
  EXPECT_THAT(submit_merge(9, 100), HasSubstr("the merge outputs have 9 rows"));
  EXPECT_THAT(submit_merge(15, 101), HasSubstr("above the manifest's 100"));
  EXPECT_EQ(submit_merge(15, 100), "OK");
}

TEST_F(ExpiryTest, SuccessorsInheritTheCutoff) {
  InsertWithin({10, 150});
  ExpireShards(100);
  ApplyChange(kSplitChange);
  for (const ShardId id : {3, 4}) EXPECT_EQ(GetManifest(id).GetCutoff(), 100);
  ExpireShards(200);
  for (const ShardId id : {3, 4}) EXPECT_THAT(GetManifest(id).GetEntries(), IsEmpty());
  EXPECT_EQ(GetState().GetEntryDigest(), 0);
}

TEST_F(ExpiryTest, ShardMergeWaitsForEqualCutoffs) {
  RaiseTopologyCutoff(100);
  ASSERT_EQ(**GetBuilder().AddCommit(MakeInsert(1)), proto::COMMIT_OUTCOME_COMMITTED);
  GetBuilder().AddExpiries(100);
  AppendRecord();
  ExpectRefusal(MakeChange(kMergeChange), StatusCode::kFailedPrecondition, "one cutoff");
  ExpireShards(100);
  ApplyChange(kMergeChange);
  EXPECT_EQ(GetManifest(3).GetCutoff(), 100);
}

TEST(NextCutoffTest, FollowsTheWallClockWithinTheRateLimit) {
  constexpr int64_t kMinuteUs = 1min / 1us;
  constexpr int64_t kDurationUs = 30 * kMicrosecondsPerDay;
  proto::Retention retention;
  retention.set_duration_us(kDurationUs);
  retention.set_cutoff_us(0);
  EXPECT_EQ(ComputeAdvanceInterval(retention), 10min);
  EXPECT_EQ(ComputeNextCutoff(retention, kDurationUs + 10 * kMinuteUs, 10min), 10 * kMinuteUs);
  EXPECT_EQ(ComputeNextCutoff(retention, 100 * kDurationUs, 10min), 11 * kMinuteUs);
  EXPECT_EQ(ComputeNextCutoff(retention, 100 * kDurationUs, 8760h), 22 * kMinuteUs);
  EXPECT_EQ(ComputeNextCutoff(retention, 0, 10min), 0);
  retention.set_duration_us(0);
  EXPECT_EQ(ComputeNextCutoff(retention, kDurationUs, 10min), 0);
}

}  // namespace
}  // namespace waybill
