#include "manifest/manifest.h"

#include <gtest/gtest.h>

#include <rapidcheck/gtest.h>
#include <random>
#include <set>

namespace waybill {
namespace {

ManifestEntry MakeEntry(uint64_t serial) { return {.part = {.id = {1, serial}, .row_count = 1}}; }

proto::ShardEdit MakeEdit(LogIndex previous_version, const std::vector<uint64_t>& added_serials,
                          const std::vector<uint64_t>& removed_serials) {
  proto::ShardEdit edit;
  edit.set_version(previous_version + 2);
  edit.set_previous_version(previous_version);
  for (const uint64_t serial : added_serials) ToProto(MakeEntry(serial), edit.add_added());
  for (const uint64_t serial : removed_serials) ToProto(PartId{1, serial}, edit.add_removed());
  if (removed_serials.empty()) ToProto(PartId{1, added_serials.at(0)}, edit.mutable_head());
  return edit;
}

RC_GTEST_PROP(ManifestEntryTest, SurvivesConversion,
              (const std::array<uint64_t, 15>& values, bool is_narrowed)) {
  const HashRange hash_range{values[2], values[3]};
  const ManifestEntry entry{
      .part = {{values[0], values[1]},
               hash_range,
               {int64_t(values[4]), int64_t(values[5])},
               values[6],
               values[7],
               values[8],
               values[9],
               uint16_t(values[10])},
      .visible_range = is_narrowed ? HashRange{values[11], values[3]} : hash_range,
      .level = uint32_t(values[12]),
      .insert_versions = {values[13], values[14]}};
  proto::ManifestEntry message;
  ToProto(entry, &message);
  RC_ASSERT(FromProto(message) == entry);
  RC_ASSERT(message.has_visible_range() == (entry.visible_range != hash_range));
}

TEST(ManifestEntryTest, OversizedFormatVersionDoesNotWrapAround) {
  proto::ManifestEntry message;
  message.set_format_version(0x10001);
  EXPECT_EQ(FromProto(message).part.format_version, 0xffff);
}

TEST(ManifestTest, MergeLeavesTheHeadUnchanged) {
  Manifest manifest;
  ASSERT_TRUE(manifest.ApplyEdit(MakeEdit(0, {10}, {})).ok());
  ASSERT_TRUE(manifest.ApplyEdit(MakeEdit(2, {11}, {10})).ok());
  EXPECT_EQ(manifest.GetVersion(), 4);
  EXPECT_EQ(manifest.GetHead(), (PartId{1, 10}));
  EXPECT_EQ(manifest.GetHeadVersion(), 2);
  EXPECT_EQ(manifest.FindEntry({1, 10}), nullptr);
  EXPECT_EQ(*manifest.FindEntry({1, 11}), MakeEntry(11));
}

TEST(ManifestTest, RefusedEditChangesNothing) {
  Manifest manifest;
  ASSERT_TRUE(manifest.ApplyEdit(MakeEdit(0, {10}, {})).ok());
  const std::string expected = manifest.MakeSnapshot().SerializeAsString();
  proto::ShardEdit repeated_version = MakeEdit(2, {11}, {});
  repeated_version.set_version(2);
  for (const proto::ShardEdit& edit : {MakeEdit(0, {11}, {}), MakeEdit(4, {11}, {}),
                                       MakeEdit(2, {11}, {10, 99}), repeated_version}) {
    EXPECT_FALSE(manifest.ApplyEdit(edit).ok());
    EXPECT_EQ(manifest.MakeSnapshot().SerializeAsString(), expected);
  }
}

RC_GTEST_PROP(ManifestTest, SnapshotAndLaterEditsEqualAllEdits,
              (const std::vector<bool>& is_merge)) {
  const size_t snapshot_index = *rc::gen::inRange<size_t>(0, is_merge.size() + 1);
  Manifest manifest;
  Manifest copy;
  for (size_t index = 0; index < is_merge.size(); ++index) {
    if (index == snapshot_index) copy = Manifest(manifest.MakeSnapshot());
    std::vector<uint64_t> removed;
    if (is_merge[index] && index > 0) removed = {manifest.GetEntries().begin()->first.serial};
    const proto::ShardEdit edit = MakeEdit(manifest.GetVersion(), {index}, removed);
    RC_ASSERT(manifest.ApplyEdit(edit).ok());
    if (index >= snapshot_index) RC_ASSERT(copy.ApplyEdit(edit).ok());
  }
  if (snapshot_index == is_merge.size()) copy = Manifest(manifest.MakeSnapshot());
  RC_ASSERT(copy.GetEntries() == manifest.GetEntries());
  RC_ASSERT(copy.GetHead() == manifest.GetHead());
  RC_ASSERT(copy.GetHeadVersion() == manifest.GetHeadVersion());
}

TEST(ManifestLookupTest, AgreesWithAnOrderedSetAcrossEditsAndCopies) {
  std::mt19937_64 random(1);
  Manifest manifest;
  std::set<PartId> expected_ids;
  PartId id{1, 0};
  for (int step = 0; step < 5000; ++step) {
    // Runs of ascending ids, which may reach entries that are present.
    id = random() % 8 == 0 ? PartId{1 + random() % 3, random() % 500}
                           : PartId{id.incarnation, id.serial + random() % 3};
    ASSERT_EQ(manifest.FindEntry(id) != nullptr, expected_ids.contains(id));
    proto::ShardEdit edit;
    if (random() % 4 == 0) {
      const PartId removed_id{id.incarnation, id.serial + random() % 5 - 2};
      ToProto(removed_id, edit.add_removed());
      expected_ids.erase(removed_id);
    }
    ToProto(ManifestEntry{.part = {.id = id}}, edit.add_added());
    expected_ids.insert(id);
    manifest.ReplayEdit(edit);
    if (random() % 16 == 0) manifest = Manifest(manifest);
  }
  EXPECT_TRUE(std::ranges::equal(manifest.GetEntries(), expected_ids, {},
                                 &Manifest::EntryMap::value_type::first));
}

}  // namespace
}  // namespace waybill
