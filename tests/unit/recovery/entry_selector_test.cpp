#include "recovery/entry_selector.h"

#include <gmock/gmock.h>

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr uint64_t kByteCount = 100;
constexpr HashRange kAllHashes;
constexpr HashRange kLowerHalf{0, UINT64_MAX / 2};
constexpr HashRange kUpperHalf{kLowerHalf.last + 1, UINT64_MAX};

PartInfo MakePart(uint64_t serial, uint64_t row_count, HashRange range = kAllHashes) {
  return {.id = {1, serial}, .hash_range = range, .row_count = row_count, .byte_count = kByteCount};
}

class EntrySelectorTest : public testing::Test {
 protected:
  void AddJournal(HashRange range, const std::vector<PartInfo>& parts) {
    proto::SurveyedJournal& journal = *replicas_.emplace_back().add_journals();
    ToProto(range, journal.mutable_hash_range());
    for (const PartInfo& part : parts) {
      ToProto(ManifestEntry{part, part.hash_range.Intersect(range)},
              journal.mutable_manifest()->add_entries());
    }
  }

  void AddFiles(const std::vector<uint64_t>& serials, uint64_t byte_count = kByteCount) {
    proto::SurveyReplicaResponse& replica = replicas_.emplace_back();
    for (const uint64_t serial : serials) {
      proto::PartFile& file = *replica.add_files();
      ToProto(PartId{1, serial}, file.mutable_id());
      file.set_byte_count(byte_count);
    }
  }

  // Returns the serial and the visible range of each entry, in the order of the shards.
  std::vector<std::pair<uint64_t, HashRange>> SelectEntries(const std::vector<HashRange>& shards) {
    EntrySelector selector;
    proto::Topology topology;
    for (const HashRange range : shards) {
      proto::Shard& shard = *topology.add_shards();
      shard.set_id(topology.shards_size());
      ToProto(range, shard.mutable_hash_range());
      selector.AddShard(range, replicas_);
    }
    std::vector<std::pair<uint64_t, HashRange>> result;
    for (const auto& [shard_id, entries] : selector.MakeManifests(Topology(topology))) {
      for (const ManifestEntry& entry : entries) {
        result.emplace_back(entry.part.id.serial, entry.visible_range);
      }
    }
    return result;
  }

  std::vector<proto::SurveyReplicaResponse> replicas_;
};

TEST_F(EntrySelectorTest, KeepsOnlyEntriesWithAFileOfTheRightSize) {
  AddJournal(kAllHashes, {MakePart(1, 5), MakePart(2, 5), MakePart(3, 5), MakePart(4, 5)});
  AddFiles({1});
  AddFiles({2}, kByteCount - 1);
  AddFiles({3, 5});
  EXPECT_THAT(SelectEntries({kAllHashes}), ElementsAre(Pair(1, kAllHashes), Pair(3, kAllHashes)));
}

// Part 3 is the merge of parts 1 and 2.
TEST_F(EntrySelectorTest, NeverMixesJournals) {
  AddJournal(kAllHashes, {MakePart(1, 5), MakePart(2, 5)});
  AddJournal(kAllHashes, {MakePart(3, 10), MakePart(4, 1)});
  AddFiles({1, 2, 3, 4});
  EXPECT_THAT(SelectEntries({kAllHashes}), ElementsAre(Pair(3, kAllHashes), Pair(4, kAllHashes)));
  std::ranges::reverse(replicas_);
  EXPECT_THAT(SelectEntries({kAllHashes}), ElementsAre(Pair(3, kAllHashes), Pair(4, kAllHashes)));
}

TEST_F(EntrySelectorTest, NarrowsTheJournalOfAPredecessor) {
  AddJournal(kAllHashes, {MakePart(1, 10), MakePart(2, 5, kUpperHalf)});
  AddFiles({1, 2});
  EXPECT_THAT(SelectEntries({kLowerHalf, kUpperHalf}),
              ElementsAre(Pair(1, kLowerHalf), Pair(1, kUpperHalf), Pair(2, kUpperHalf)));
}

TEST_F(EntrySelectorTest, ListsAPartOfTwoJournalsOnceInTheirUnion) {
  AddJournal(kLowerHalf, {MakePart(1, 10), MakePart(2, 5, kLowerHalf)});
  AddJournal(kUpperHalf, {MakePart(1, 10), MakePart(3, 5, kUpperHalf)});
  AddFiles({1, 2, 3});
  EXPECT_THAT(SelectEntries({kAllHashes}),
              ElementsAre(Pair(1, kAllHashes), Pair(2, kLowerHalf), Pair(3, kUpperHalf)));
}

// The upper half's journal may have rewritten part 1, or may predate it.
TEST_F(EntrySelectorTest, DropsAPartThatOnlyOneOfItsShardsSelects) {
  AddJournal(kLowerHalf, {MakePart(1, 10)});
  AddJournal(kUpperHalf, {MakePart(2, 5, kUpperHalf)});
  AddFiles({1, 2});
  EXPECT_THAT(SelectEntries({kLowerHalf, kUpperHalf}), ElementsAre(Pair(2, kUpperHalf)));
  EXPECT_THAT(SelectEntries({kAllHashes}), ElementsAre(Pair(2, kUpperHalf)));
}

TEST_F(EntrySelectorTest, CountsOnlyTheRowsWithinTheShard) {
  AddJournal(kAllHashes, {MakePart(1, 10)});
  AddJournal(kLowerHalf, {MakePart(2, 6, kLowerHalf)});
  AddJournal(kUpperHalf, {MakePart(3, 6, kUpperHalf)});
  AddFiles({1, 2, 3});
  EXPECT_THAT(SelectEntries({kLowerHalf, kUpperHalf}),
              ElementsAre(Pair(2, kLowerHalf), Pair(3, kUpperHalf)));
}

}  // namespace
}  // namespace waybill
