#include "manifest/accepted_loss.h"

#include <gmock/gmock.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

StatusOr<std::vector<PartId>> AcceptLoss(TestCluster& cluster, const std::vector<PartId>& ids,
                                         LogIndex membership_version = 0) {
  proto::AcceptLossRequest request;
  request.set_shard_id(1);
  request.set_membership_version(membership_version);
  for (const PartId id : ids) ToProto(id, request.add_parts());
  const auto decision = cluster.GetBuilder().AddAcceptedLoss(request);
  cluster.AppendRecord();
  return decision.value();
}

TEST(AcceptedLossTest, SnapshotRemembersTheLostPartAndItsInputs) {
  TestCluster cluster;
  const auto get_entry = [&](PartId id) { return *cluster.GetManifest().FindEntry(id); };
  const ManifestEntry input = get_entry(cluster.InsertPart());
  const ManifestEntry lost =
      get_entry(cluster.CommitPart(cluster.MakeMerge({input.part.id, cluster.InsertPart()})));
  const ManifestEntry later = get_entry(cluster.InsertPart());
  EXPECT_THAT(AcceptLoss(cluster, {lost.part.id, lost.part.id}).value(), testing::SizeIs(1));
  EXPECT_THAT(AcceptLoss(cluster, {lost.part.id}).value(), testing::IsEmpty());

  const Manifest manifest(cluster.GetManifest().MakeSnapshot());
  EXPECT_THAT(manifest.GetEntries(), testing::ElementsAre(testing::Key(later.part.id)));
  EXPECT_TRUE(MayHoldLostRows(manifest, lost));
  EXPECT_TRUE(MayHoldLostRows(manifest, input));
  EXPECT_FALSE(MayHoldLostRows(manifest, later));
}

TEST(AcceptedLossTest, BoundedListCoversEveryLostPart) {
  TestCluster cluster;
  std::vector<PartId> ids;
  while (ids.size() < 2 * kMaxLossCount) ids.push_back(cluster.InsertPart());
  const Manifest initial_manifest = cluster.GetManifest();
  EXPECT_EQ(AcceptLoss(cluster, ids).value(), ids);
  EXPECT_EQ(cluster.GetManifest().GetLosses().size(), kMaxLossCount);
  for (const auto& [id, entry] : initial_manifest.GetEntries()) {
    EXPECT_TRUE(MayHoldLostRows(cluster.GetManifest(), entry));
  }
}

TEST(AcceptedLossTest, IsRefusedInClusterVersion3) {
  TestCluster cluster(MakeInitRequest(1, 3), 8, 3);
  EXPECT_THAT(GetMessage(AcceptLoss(cluster, {cluster.InsertPart()}).status()),
              testing::HasSubstr("waybill upgrade finalize"));
  EXPECT_EQ(cluster.GetManifest().GetEntries().size(), 1);
  EXPECT_THAT(cluster.GetManifest().GetPendingParts(), testing::IsEmpty());
}

TEST(AcceptedLossTest, IsRefusedAfterAChangeOfReplicas) {
  TestCluster cluster;
  EXPECT_TRUE(absl::IsUnavailable(AcceptLoss(cluster, {cluster.InsertPart()}, 7).status()));
  EXPECT_EQ(cluster.GetManifest().GetEntries().size(), 1);
}

}  // namespace
}  // namespace waybill
