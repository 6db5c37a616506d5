#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

using testing::HasSubstr;

constexpr auto kCommitted = proto::COMMIT_OUTCOME_COMMITTED;
constexpr auto kConflict = proto::COMMIT_OUTCOME_CONFLICT;
constexpr auto kNoQuorum = proto::COMMIT_OUTCOME_NO_QUORUM;
constexpr auto kSuperseded = proto::COMMIT_OUTCOME_SUPERSEDED;

class CommitTest : public testing::Test, public TestCluster {
 protected:
  using Change = std::function<void(proto::CommitRequest&)>;

  proto::CommitOutcome AddCommit(const proto::CommitRequest& request) {
    return GetBuilder().AddCommit(request).value().value();
  }
  void ExpectNoEffect(const proto::CommitRequest& request, proto::CommitOutcome expected) {
    EXPECT_EQ(AddCommit(request), expected);
    EXPECT_TRUE(AppendRecord().shards().empty());
  }
  void ExpectError(proto::CommitRequest request, std::string_view message, const Change& change) {
    change(request);
    const Status status = GetBuilder().AddCommit(request).value().status();
    EXPECT_THAT(status.ToString(), HasSubstr(message));
    EXPECT_FALSE(IsRetryable(status));
    EXPECT_TRUE(AppendRecord().shards().empty());
  }
  proto::RegisterRequest MakeReplicaRestart(int replica_index) const {
    return MakeRegistration(
        MakeNodeName(GetTopology().FindShard(1)->replicas(replica_index).node_id()));
  }
};

TEST_F(CommitTest, InsertBecomesTheHeadWithItsLevelAndVersions) {
  proto::CommitRequest request = MakeInsert();
  request.mutable_added(0)->set_level(7);
  const PartId id = CommitPart(request);
  const LogIndex version = GetState().GetIndex();
  EXPECT_EQ(GetManifest().GetHead(), id);
  EXPECT_EQ(GetManifest().GetVersion(), version);
  EXPECT_EQ(GetManifest().FindEntry(id)->level, 0);
  EXPECT_EQ(GetManifest().FindEntry(id)->insert_versions, (VersionRange{version, version}));
}

TEST_F(CommitTest, InsertOnAnOldHeadConflicts) {
  const proto::CommitRequest request = MakeInsert();
  InsertPart();
  ExpectNoEffect(request, kConflict);
}

TEST_F(CommitTest, ResentInsertIsNeverAppliedTwice) {
  const proto::CommitRequest request = MakeInsert();
  const PartId id = CommitPart(request);
  ExpectNoEffect(request, kCommitted);
  CommitPart(MakeMerge({id}));
  ExpectNoEffect(request, kCommitted);
  InsertPart();
  ExpectNoEffect(request, kConflict);
}

TEST_F(CommitTest, ResentCommitSucceedsAfterAHolderRestarts) {
  const proto::CommitRequest request = MakeInsert();
  CommitPart(request);
  ASSERT_TRUE(*SubmitRegistration(MakeReplicaRestart(1)));
  ExpectNoEffect(request, kCommitted);
}

TEST_F(CommitTest, HoldersMustBeDistinctCurrentReplicasOfTheShard) {
  proto::CommitRequest request = MakeInsert();
  const proto::Holder second_holder = request.holders(1);
  *request.mutable_holders(1) = request.holders(0);
  ExpectNoEffect(request, kNoQuorum);
  *request.mutable_holders(1) = MakeInsert(2).holders(1);
  ExpectNoEffect(request, kNoQuorum);
  *request.mutable_holders(1) = second_holder;
  ASSERT_TRUE(*SubmitRegistration(MakeReplicaRestart(1)));
  ExpectNoEffect(request, kNoQuorum);
}

TEST_F(CommitTest, RegistrationsInTheSameRecordCount) {
  ASSERT_TRUE(**GetBuilder().AddRegistration(MakeReplicaRestart(1)));
  ExpectNoEffect(MakeInsert(), kNoQuorum);
  ASSERT_TRUE(**GetBuilder().AddRegistration(MakeReplicaRestart(0)));
  ExpectNoEffect(MakeInsert(), kSuperseded);
}

TEST_F(CommitTest, SupersededSenderCommitsNothing) {
  const proto::CommitRequest request = MakeInsert();
  ASSERT_TRUE(*SubmitRegistration(MakeReplicaRestart(0)));
  ExpectNoEffect(request, kSuperseded);
}

TEST_F(CommitTest, MergeReplacesItsInputs) {
  const PartId first = InsertPart();
  const LogIndex first_version = GetState().GetIndex();
  const PartId second = InsertPart();
  const LogIndex second_version = GetState().GetIndex();
  const proto::CommitRequest request = MakeMerge({CommitPart(MakeMerge({first})), second}, 1, 2);
  const ManifestEntry output = *GetManifest().FindEntry(CommitPart(request));
  EXPECT_EQ(output.level, 2);
  EXPECT_EQ(output.insert_versions, (VersionRange{first_version, second_version}));
  EXPECT_EQ(GetManifest().GetEntries().size(), 2);
  EXPECT_EQ(GetManifest().GetHead(), second);
  EXPECT_EQ(GetState().FindShard(1)->GetTotals().row_count, 20);
  EXPECT_EQ(GetState().FindShard(1)->GetTotals().byte_count, 2000);
  ExpectNoEffect(request, kCommitted);
}

TEST_F(CommitTest, MergeNeedsItsExactInputs) {
  const PartId id = InsertPart();
  proto::CommitRequest altered = MakeMerge({id});
  altered.mutable_inputs(0)->set_checksum(1);
  ExpectNoEffect(altered, kConflict);
  const proto::CommitRequest late = MakeMerge({id});
  CommitPart(MakeMerge({id}));
  ExpectNoEffect(late, kConflict);
}

TEST_F(CommitTest, OneEditCombinesAnInsertAndMerges) {
  const PartId first = InsertPart();
  const PartId second = InsertPart();
  for (const auto& request :
       {MakeMerge({first}), MakeInsert(2), MakeInsert(), MakeMerge({second})}) {
    EXPECT_EQ(AddCommit(request), kCommitted);
  }
  const proto::LogRecord record = AppendRecord();
  ASSERT_EQ(record.shards_size(), 2);
  EXPECT_EQ(record.shards(0).edit().added_size(), 3);
  EXPECT_EQ(record.shards(0).edit().removed_size(), 2);
}

TEST_F(CommitTest, CompetingCommitsWaitForTheNextRecord) {
  const PartId id = InsertPart();
  const std::array winners = {MakeInsert(), MakeMerge({id})};
  const std::array losers = {MakeInsert(), MakeMerge({id})};
  for (const auto& request : winners) EXPECT_EQ(AddCommit(request), kCommitted);
  EXPECT_EQ(AddCommit(losers[0]), kConflict);  // The pending head decides an insert at once.
  for (const auto& request : {winners[0], winners[1], losers[1]}) {
    EXPECT_FALSE(GetBuilder().AddCommit(request).has_value());
  }
  AppendRecord();
  for (const auto& request : winners) ExpectNoEffect(request, kCommitted);
  for (const auto& request : losers) ExpectNoEffect(request, kConflict);
}

TEST_F(CommitTest, RecordSizeIsBounded) {
  std::vector<PartId> ids(8);
  for (PartId& id : ids) id = InsertPart(1, kMaxMergeOutputCount);
  size_t accepted_count = 0;
  for (const PartId id : ids) {
    accepted_count += GetBuilder().AddCommit(MakeMerge({id}, 1, kMaxMergeOutputCount)).has_value();
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, ids.size());
  EXPECT_LE(AppendRecord().ByteSizeLong(), RecordBuilder::kMaxEffectsSize);
}

TEST_F(CommitTest, CommitToAnotherNodesShardIsUnassigned) {
  proto::CommitRequest request = MakeInsert();
  request.mutable_cursor()->set_shard_id(2);
  ExpectNoEffect(request, proto::COMMIT_OUTCOME_UNASSIGNED);
}

TEST_F(CommitTest, MalformedInsertIsAnError) {
  const PartId live_id = InsertPart();
  const proto::CommitRequest valid = MakeInsert();
  ExpectError(valid, "shard 0 does not exist", [](auto& request) { request.Clear(); });
  ExpectError(valid, "either expected_head or inputs",
              [](auto& request) { request.clear_expected_head(); });
  ExpectError(valid, "0 added entries", [](auto& request) { request.clear_added(); });
  ExpectError(valid, "2 added entries", [](auto& request) { request.add_added(); });
  ExpectError(valid, "not created by its sender",
              [](auto& request) { request.mutable_added(0)->clear_id(); });
  ExpectError(valid, "already in use",
              [&](auto& request) { ToProto(live_id, request.mutable_added(0)->mutable_id()); });
  ExpectError(valid, "format version", [](auto& request) {
    request.mutable_added(0)->set_format_version(kMaxReadableFormats.part + 1);
  });
  ExpectError(valid, "row_count",
              [](auto& request) { request.mutable_added(0)->clear_row_count(); });
  ExpectError(valid, "within the range", [](auto& request) {
    request.mutable_added(0)->mutable_hash_range()->set_last(UINT64_MAX);
  });
  ExpectError(valid, "wholly visible",
              [](auto& request) { request.mutable_added(0)->mutable_visible_range(); });
  EXPECT_EQ(AddCommit(valid), kCommitted);
}

TEST_F(CommitTest, MergeThatChangesTheRowsIsAnError) {
  proto::CommitRequest narrow_insert = MakeInsert();
  narrow_insert.mutable_added(0)->mutable_hash_range()->set_last(1000);
  ExpectError(MakeMerge({CommitPart(narrow_insert)}), "exceeds the ranges", [](auto& request) {
    request.mutable_added(0)->mutable_hash_range()->set_last(1001);
  });

  const PartId id = InsertPart();
  const proto::CommitRequest valid = MakeMerge({id});
  ExpectError(MakeMerge({id, id}), "twice", [](auto&) {});
  ExpectError(valid, "outputs have 9 rows",
              [](auto& request) { request.mutable_added(0)->set_row_count(9); });
  ExpectError(valid, "digest 0000000000000000",
              [](auto& request) { request.mutable_added(0)->set_row_digest(0); });
  ExpectError(valid, "exceeds the ranges",
              [](auto& request) { request.mutable_added(0)->mutable_time_range()->set_first(0); });
  EXPECT_EQ(AddCommit(valid), kCommitted);
}

TEST_F(CommitTest, CursorFromAnotherHistoryEmptiesTheRecord) {
  EXPECT_EQ(AddCommit(MakeInsert(2)), kCommitted);
  ExpectError(MakeInsert(), "history id", [&](auto& request) {
    *request.mutable_cursor()->mutable_position() = GetState().GetPosition();
    request.mutable_cursor()->mutable_position()->set_history_id(99);
  });
}

}  // namespace
}  // namespace waybill
