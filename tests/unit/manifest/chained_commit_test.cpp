// Inserts that follow an uncommitted one, and records that follow an unconfirmed one.
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

constexpr auto kCommitted = proto::COMMIT_OUTCOME_COMMITTED;
constexpr auto kConflict = proto::COMMIT_OUTCOME_CONFLICT;

class ChainedCommitTest : public testing::Test, public TestCluster {
 protected:
  RecordBuilder& StartRecord() {
    std::vector<const RecordBuilder*> predecessors;
    predecessors.reserve(builders_.size());
    for (const RecordBuilder& builder : builders_) predecessors.push_back(&builder);
    return builders_.emplace_back(
        GetState(), predecessors,
        records_.empty() ? GetState().GetRecordChecksum() : ComputeChecksum(records_.back()));
  }
  void SendRecord() {
    records_.push_back(builders_.back().FinishRecord(1, 1, "appender:1").SerializeAsString());
  }
  void ConfirmRecords() {
    builders_.clear();
    for (const std::string& record : std::exchange(records_, {})) ApplyRecord(record);
  }

  // Empty if the commit must wait for another record.
  std::optional<proto::CommitOutcome> AddCommit(const proto::CommitRequest& request) {
    const auto decision = builders_.back().AddCommit(request);
    return decision ? std::optional(decision->value()) : std::nullopt;
  }
  proto::CommitRequest MakeSuccessor(const proto::CommitRequest& previous) {
    proto::CommitRequest request = MakeInsert();
    *request.mutable_expected_head() = previous.added(0).id();
    return request;
  }

 private:
  std::deque<RecordBuilder> builders_;
  std::vector<std::string> records_;
};

TEST_F(ChainedCommitTest, ChainSpansRecordsAndSharesOne) {
  const auto first = MakeInsert();
  const auto second = MakeSuccessor(first);
  const auto third = MakeSuccessor(second);
  StartRecord();
  EXPECT_EQ(AddCommit(first), kCommitted);
  SendRecord();
  StartRecord();
  SendRecord();
  StartRecord();
  EXPECT_EQ(AddCommit(second), kCommitted);
  EXPECT_EQ(AddCommit(third), kCommitted);
  SendRecord();
  ConfirmRecords();
  EXPECT_EQ(GetManifest().GetEntries().size(), 3);
  EXPECT_EQ(GetManifest().GetHead(), GetAddedId(third));
}

TEST_F(ChainedCommitTest, UnconfirmedInsertDefeatsAWholeCompetingChain) {
  const auto loser = MakeInsert();
  StartRecord();
  EXPECT_EQ(AddCommit(MakeInsert()), kCommitted);
  SendRecord();
  StartRecord();
  EXPECT_EQ(AddCommit(loser), kConflict);
  EXPECT_EQ(AddCommit(MakeSuccessor(loser)), kConflict);
}

TEST_F(ChainedCommitTest, CommitThatNamesAnUnconfirmedPartWaits) {
  const PartId input = InsertPart();
  const auto insert = MakeInsert();
  StartRecord();
  EXPECT_EQ(AddCommit(insert), kCommitted);
  EXPECT_EQ(AddCommit(MakeMerge({input})), kCommitted);
  SendRecord();
  StartRecord();
  EXPECT_EQ(AddCommit(insert), std::nullopt);
  EXPECT_EQ(AddCommit(MakeMerge({input})), std::nullopt);
}

TEST_F(ChainedCommitTest, ManifestKeepsTheCommitVersionOfItsHead) {
  auto request = MakeInsert();
  request.set_commit_version(GetState().GetNextIndex() + 100);
  CommitPart(MakeMerge({CommitPart(request)}));
  const Manifest loaded(GetManifest().MakeSnapshot());
  const std::array predecessors = {&GetManifest(2), &loaded};
  EXPECT_EQ(Manifest::MakeSuccessor(predecessors, {}).GetHeadCommitVersion(),
            request.commit_version());
}

TEST_F(ChainedCommitTest, OnlyCommitsMayPrecedeAChainedRecord) {
  RecordBuilder& commits = StartRecord();
  EXPECT_EQ(AddCommit(MakeInsert()), kCommitted);
  SendRecord();
  EXPECT_TRUE(commits.CanPrecedeChainedRecord());
  ConfirmRecords();
  RecordBuilder& registration = StartRecord();
  EXPECT_TRUE(registration.AddRegistration(MakeRegistration(MakeNodeName(1))).value().value());
  SendRecord();
  EXPECT_FALSE(registration.CanPrecedeChainedRecord());
}

}  // namespace
}  // namespace waybill
