#include "manifest/attach.h"

#include <gtest/gtest.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

constexpr auto kCommitted = proto::COMMIT_OUTCOME_COMMITTED;
constexpr auto kConflict = proto::COMMIT_OUTCOME_CONFLICT;

// Its part has the hashes and the times of MakeInsert.
proto::CommitRequest MakeAttach(TestCluster& cluster, LogIndex checked_version = 0) {
  proto::CommitRequest request = cluster.MakeInsert();
  request.clear_expected_head();
  request.mutable_attach()->set_checked_version(checked_version);
  request.mutable_attach()->set_max_version(UINT64_MAX);
  return request;
}

TEST(AttachTest, MakesThePartsInFlightLoseAndRaisesTheHeadVersions) {
  TestCluster cluster;
  proto::CommitRequest first_insert = cluster.MakeInsert();
  first_insert.set_commit_version(50);
  first_insert.set_head_order_version(70);
  cluster.CommitPart(first_insert);
  const proto::CommitRequest insert = cluster.MakeInsert();
  proto::CommitRequest attach = MakeAttach(cluster, cluster.GetManifest().GetVersion());
  attach.set_commit_version(60);
  attach.set_head_order_version(5);
  const ManifestEntry entry = *cluster.GetManifest().FindEntry(cluster.CommitPart(attach));
  const LogIndex version = cluster.GetManifest().GetVersion();
  EXPECT_EQ(entry.level, kAttachedPartLevel);
  EXPECT_EQ(entry.insert_versions, (VersionRange{version, version}));
  EXPECT_EQ(cluster.GetManifest().GetHeadCommitVersion(), 60);
  EXPECT_EQ(cluster.GetManifest().GetHeadOrderVersion(), 70);
  EXPECT_EQ(cluster.SubmitCommit(insert).value(), kConflict);
}

TEST(AttachTest, LosesOnlyToAnUncheckedOverlap) {
  TestCluster cluster;
  const PartId id = cluster.InsertPart();
  EXPECT_EQ(cluster.SubmitCommit(MakeAttach(cluster)).value(), kConflict);
  cluster.CommitPart(cluster.MakeMerge({id}));
  proto::CommitRequest attach = MakeAttach(cluster);
  EXPECT_EQ(cluster.SubmitCommit(attach).value(), kConflict);
  ToProto(TimeRange{5, 6}, attach.mutable_added(0)->mutable_time_range());
  EXPECT_EQ(cluster.SubmitCommit(attach).value(), kCommitted);
}

TEST(AttachTest, OnlyTheFirstOfAnInsertAndAnAttachInOneRecordCommits) {
  for (const bool is_attach_first : {false, true}) {
    TestCluster cluster;
    std::array requests = {cluster.MakeInsert(), MakeAttach(cluster)};
    if (is_attach_first) std::swap(requests[0], requests[1]);
    EXPECT_EQ(cluster.GetBuilder().AddCommit(requests[0]).value().value(), kCommitted);
    EXPECT_EQ(cluster.GetBuilder().AddCommit(requests[1]).value().value(), kConflict);
  }
}

TEST(AttachTest, ResentAttachIsNeverAppliedTwice) {
  TestCluster cluster;
  const proto::CommitRequest attach = MakeAttach(cluster);
  const PartId id = cluster.CommitPart(attach);
  EXPECT_EQ(cluster.SubmitCommit(attach).value(), kCommitted);
  cluster.CommitPart(cluster.MakeMerge({id}));
  EXPECT_EQ(cluster.SubmitCommit(attach).value(), kConflict);
  EXPECT_EQ(cluster.GetManifest().GetEntries().size(), 1);
}

TEST(AttachTest, CannotCommitAfterItsMaxVersion) {
  TestCluster cluster;
  proto::CommitRequest attach = MakeAttach(cluster);
  attach.mutable_attach()->set_max_version(cluster.GetState().GetIndex());
  EXPECT_EQ(cluster.SubmitCommit(attach).value(), kConflict);
  attach.mutable_attach()->set_max_version(cluster.GetState().GetIndex() + 1);
  EXPECT_EQ(cluster.SubmitCommit(attach).value(), kCommitted);
}

TEST(AttachTest, NeedsTwoHoldersAndClusterVersion4) {
  TestCluster cluster;
  proto::CommitRequest attach = MakeAttach(cluster);
  attach.mutable_holders()->DeleteSubrange(1, attach.holders_size() - 1);
  EXPECT_EQ(cluster.SubmitCommit(attach).value(), proto::COMMIT_OUTCOME_NO_QUORUM);
  TestCluster old_cluster(MakeInitRequest(2, 6), 8, 3);
  EXPECT_FALSE(old_cluster.SubmitCommit(MakeAttach(old_cluster)).ok());
}

}  // namespace
}  // namespace waybill
