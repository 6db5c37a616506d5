#include "manifest/pending_parts.h"

#include <gmock/gmock.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::Key;

ManifestEntry LosePart(TestCluster& cluster) {
  const PartId id = cluster.InsertPart();
  const ManifestEntry entry = *cluster.GetManifest().FindEntry(id);
  proto::AcceptLossRequest request;
  request.set_shard_id(1);
  ToProto(id, request.add_parts());
  EXPECT_EQ(cluster.GetBuilder().AddAcceptedLoss(request).value().status(), OkStatus());
  cluster.AppendRecord();
  return entry;
}

StatusOr<size_t> ResolvePart(TestCluster& cluster, PartId id, uint64_t epoch = 1) {
  proto::ResolvePartsRequest request;
  request.set_shard_id(1);
  request.set_epoch(epoch);
  ToProto(id, request.add_parts());
  const Decision<size_t> decision = cluster.GetBuilder().AddResolvedParts(request);
  cluster.AppendRecord();
  return decision.value();
}

TEST(PendingPartsTest, AcceptedLossBlocksOverlappingReadsUntilItIsResolved) {
  TestCluster cluster;
  const ManifestEntry lost = LosePart(cluster);
  const Manifest snapshot(cluster.GetManifest().MakeSnapshot());
  EXPECT_TRUE(absl::IsUnavailable(CheckNoPendingPart(snapshot, {}, {})));
  EXPECT_EQ(CheckNoPendingPart(snapshot, {}, {.first = lost.part.time_range.last + 1}), OkStatus());
  EXPECT_EQ(CheckNoPendingPart(snapshot, {.first = lost.visible_range.last + 1}, {}), OkStatus());

  EXPECT_EQ(ResolvePart(cluster, lost.part.id).value(), 1);
  EXPECT_EQ(ResolvePart(cluster, lost.part.id).value(), 0);
  EXPECT_EQ(CheckNoPendingPart(cluster.GetManifest(), {}, {}), OkStatus());
}

// Its rows may have their old commit versions, which a cursor from after the resolution would miss.
TEST(PendingPartsTest, ResolutionEndsTheCursorsAndTheInsertInFlight) {
  TestCluster cluster;
  const PartId id = LosePart(cluster).part.id;
  const Manifest before = cluster.GetManifest();
  ASSERT_EQ(ResolvePart(cluster, id).value(), 1);
  const Manifest& after = cluster.GetManifest();
  EXPECT_EQ(after.GetFeedStartVersion(), after.GetVersion());
  EXPECT_NE(after.GetHead(), before.GetHead());
  EXPECT_EQ(after.GetHeadCommitVersion(), before.GetHeadCommitVersion());
  EXPECT_EQ(after.GetHeadOrderVersion(), before.GetHeadOrderVersion());
}

TEST(PendingPartsTest, RequestOfAnotherEpochResolvesNothing) {
  TestCluster cluster;
  const PartId id = LosePart(cluster).part.id;
  EXPECT_TRUE(absl::IsUnavailable(ResolvePart(cluster, id, 2).status()));
  EXPECT_THAT(cluster.GetManifest().GetPendingParts(), ElementsAre(Key(id)));
}

TEST(PendingPartsTest, SplitAndShardMergeKeepEveryHash) {
  TestCluster cluster;
  const ManifestEntry lost = LosePart(cluster);
  const HashRange range = lost.visible_range;
  const auto make_successor = [](std::vector<const Manifest*> predecessors, HashRange hashes) {
    proto::Shard shard;
    ToProto(hashes, shard.mutable_hash_range());
    return Manifest::MakeSuccessor(predecessors, shard);
  };
  const Manifest lower = make_successor({&cluster.GetManifest()}, {range.first, range.first});
  const Manifest upper = make_successor({&cluster.GetManifest()}, {range.first + 1, range.last});
  EXPECT_EQ(lower.GetPendingParts().at(lost.part.id).visible_range,
            HashRange(range.first, range.first));
  EXPECT_EQ(make_successor({&lower, &upper}, range).GetPendingParts().at(lost.part.id), lost);
}

TEST(PendingPartsTest, MarkedCheckpointPagesFollowEachEdit) {
  TestCluster cluster;
  ShardMetadata shard(8);
  std::map<uint32_t, proto::ManifestSnapshot> pages;
  size_t record_index = 0;
  const auto load_checkpoint = [&] {
    std::set<uint32_t> numbers;
    for (; record_index < cluster.GetRecords().size(); ++record_index) {
      const proto::LogRecord record = DecodeRecord(cluster.GetRecords()[record_index]).value();
      for (const proto::ShardEffect& effect : record.shards()) {
        if (effect.shard_id() != 1) continue;
        shard.ApplyEffect(effect, [&](uint32_t number) { numbers.insert(number); });
      }
    }
    for (const uint32_t number : numbers) shard.FillPage(number, &(pages[number] = {}));
    ShardMetadata loaded(8);
    std::vector<ManifestEntry> entries;
    for (const auto& [number, page] : pages) loaded.LoadPage(number, page, entries);
    EXPECT_EQ(loaded.ListPageNumbers(), shard.ListPageNumbers());
    return loaded.GetManifest().GetPendingParts();
  };
  const PartId first_id = LosePart(cluster).part.id;
  const PartId second_id = LosePart(cluster).part.id;
  EXPECT_THAT(load_checkpoint(), ElementsAre(Key(first_id), Key(second_id)));
  ASSERT_EQ(ResolvePart(cluster, first_id).value(), 1);
  EXPECT_THAT(load_checkpoint(), ElementsAre(Key(second_id)));
}

}  // namespace
}  // namespace waybill
