#include "replica/merge/merge_planner.h"

#include <gmock/gmock.h>

#include "replica/merge/merge_failures.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class MergePlannerTest : public testing::Test {
 protected:
  struct PartShape {
    uint32_t level = 1;
    uint64_t row_count = 100;
    uint64_t byte_count = 1000;
    int64_t day = 0;
    HashRange hash_range;
    HashRange shard_range;
  };

  std::vector<LivePart*> AddParts(size_t count, PartShape shape) {
    std::vector<LivePart*> parts;
    while (parts.size() < count) {
      const int64_t time_us = shape.day * kMicrosecondsPerDay;
      ++version_;
      const ManifestEntry entry{.part = {.id = {1, version_},
                                         .hash_range = shape.hash_range,
                                         .time_range = {time_us, time_us + 1},
                                         .row_count = shape.row_count,
                                         .byte_count = shape.byte_count},
                                .visible_range = shape.hash_range.Intersect(shape.shard_range),
                                .level = shape.level,
                                .insert_versions = {version_, version_}};
      parts.push_back(&index_.InsertPart(entry, now_));
      parts.back()->stored = std::make_shared<StoredPart>();
    }
    return parts;
  }

  PartIndex::PartList PlanMerge(MergeClass merge_class) {
    return planner_.PlanMerge(merge_class, index_, busy_parts_, now_);
  }

  MergePolicy policy_;
  MergePlanner planner_{policy_, 1};
  PartIndex index_;
  std::set<PartId> busy_parts_;
  TimePoint now_;
  uint64_t version_ = 0;
};

TEST_F(MergePlannerTest, RewritesAPartWhoseRowsExpiredOneCleanupDelayAgo) {
  const LivePart* const idle_part = AddParts(1, {.level = 0}).front();
  AddParts(1, {.day = 2});
  planner_.SetCutoff(kMicrosecondsPerDay, 24h, now_);
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  planner_.SetCutoff(kMicrosecondsPerDay + 1, 24h, now_);
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), ElementsAre(idle_part));
  EXPECT_THAT(PlanMerge(MergeClass::kLarge), IsEmpty());
  busy_parts_.insert(idle_part->entry.part.id);
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
}

TEST_F(MergePlannerTest, RewritesAPartlyExpiredPartWhenTheCutoffHasStopped) {
  const LivePart* const part = AddParts(1, {}).front();
  planner_.SetCutoff(1, 24h, now_);
  planner_.SetCutoff(1, 24h, now_ + 23h);
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  planner_.SetCutoff(1, 24h, now_ + 24h);
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), ElementsAre(part));
}

TEST_F(MergePlannerTest, IsolatesAnInsertPartWhoseMergesAlwaysFail) {
  const LivePart* const failing_part = AddParts(50, {.level = 0})[20];
  MergeFailures failures;
  std::mt19937_64 random(1);
  for (int second = 0; second < 300; ++second, now_ += 1s) {
    AddParts(10, {.level = 0});
    const auto inputs =
        planner_.PlanMerge(MergeClass::kInsert, index_, {}, now_, failures.ListExcludedParts(now_));
    std::vector<ManifestEntry> entries;
    for (const LivePart* input : inputs) entries.push_back(input->entry);
    if (std::ranges::count(inputs, failing_part) > 0) {
      failures.RecordFailure(entries, now_, random);
    } else {
      for (const ManifestEntry& entry : entries) index_.ErasePart(entry.part.id);
    }
    failures.RemoveOutdatedParts(index_, now_);
    ASSERT_LT(index_.GetInsertParts().size(), 250);
  }
  EXPECT_EQ(failures.CountUnmergeableParts(), 1);
}

TEST_F(MergePlannerTest, MergesATierWithoutItsExcludedParts) {
  std::set<PartId> excluded_ids;
  for (const LivePart* part : AddParts(8, {})) excluded_ids.insert(part->entry.part.id);
  const auto parts = AddParts(8, {});
  EXPECT_THAT(planner_.PlanMerge(MergeClass::kSmall, index_, {}, now_, excluded_ids),
              testing::UnorderedElementsAreArray(parts));
}

TEST_F(MergePlannerTest, MergesInsertPartsAfterTheDelay) {
  AddParts(20, {.level = 0});
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), IsEmpty());
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  now_ += policy_.insert_merge_delay * 7 / 5;
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), SizeIs(20));
}

TEST_F(MergePlannerTest, WaitsLongerOnABusyShard) {
  AddParts(4, {.level = 0, .byte_count = policy_.min_busy_bytes / 4});
  now_ += policy_.insert_merge_delay * 7 / 5;
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), IsEmpty());
  now_ += policy_.busy_insert_merge_delay;
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), SizeIs(4));
}

TEST_F(MergePlannerTest, SpreadsTheInsertMergesOfDifferentShards) {
  AddParts(20, {.level = 0});
  now_ += policy_.insert_merge_delay;
  int due_count = 0;
  for (ShardId shard_id = 1; shard_id <= 48; ++shard_id) {
    MergePlanner planner(policy_, shard_id);
    due_count += planner.PlanMerge(MergeClass::kInsert, index_, busy_parts_, now_).empty() ? 0 : 1;
  }
  EXPECT_NEAR(due_count, 24, 4);
}

TEST_F(MergePlannerTest, MergesInsertPartsEarlyAtTheByteLimit) {
  AddParts(6, {.level = 0, .byte_count = policy_.max_insert_merge_bytes / 4});
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), SizeIs(4));
}

TEST_F(MergePlannerTest, StartsASecondInsertMergeOnlyForABacklog) {
  busy_parts_.insert(AddParts(3, {.level = 0}).front()->entry.part.id);
  now_ += 2 * policy_.busy_insert_merge_delay;
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), IsEmpty());
  AddParts(1, {.level = 0, .byte_count = policy_.max_insert_merge_bytes});
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), SizeIs(3));
}

TEST_F(MergePlannerTest, MergesTwiceAsManyOfTheFirstOutputsOfABusyShard) {
  for (const uint64_t row_count : {42'000, 670'000})
    AddParts(2 * policy_.fan_in - 1, {.row_count = row_count});
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  AddParts(2, {.row_count = 42'000});
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), SizeIs(2 * policy_.fan_in));
  AddParts(policy_.fan_in + 1, {.row_count = 3'000'000, .byte_count = policy_.target_part_bytes});
  EXPECT_THAT(PlanMerge(MergeClass::kLarge), SizeIs(policy_.fan_in));
}

TEST_F(MergePlannerTest, KeepsDaysSlicesAndTiersApart) {
  const size_t count = policy_.fan_in - 1;
  AddParts(count, {});
  AddParts(count, {.day = 1});
  AddParts(count, {.byte_count = policy_.target_part_bytes / 2, .hash_range = {0, 1000}});
  AddParts(count, {.row_count = 100 * policy_.fan_in});
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  EXPECT_THAT(PlanMerge(MergeClass::kLarge), IsEmpty());

  AddParts(1, {.day = 1});
  const auto inputs = PlanMerge(MergeClass::kSmall);
  ASSERT_THAT(inputs, SizeIs(policy_.fan_in));
  for (const LivePart* input : inputs) EXPECT_EQ(GetDay(input->entry.part.time_range.first), 1);
}

TEST_F(MergePlannerTest, CountsOnlyDueGroupsAsBacklog) {
  AddParts(policy_.fan_in - 1, {.byte_count = 10});
  const auto due_parts = AddParts(policy_.fan_in + 1, {.byte_count = 1000, .day = 1});
  EXPECT_EQ(planner_.ComputeBacklogBytes(index_, now_), 1000 * (policy_.fan_in + 1));
  AddParts(1, {.byte_count = 10});
  for (const LivePart* part : due_parts) index_.ErasePart(part->entry.part.id);
  EXPECT_EQ(planner_.ComputeBacklogBytes(index_, now_), 10 * policy_.fan_in);
}

TEST_F(MergePlannerTest, AssignsAMergeToTheClassOfItsSize) {
  AddParts(policy_.fan_in, {.byte_count = policy_.target_part_bytes});
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  EXPECT_THAT(PlanMerge(MergeClass::kLarge), SizeIs(policy_.fan_in));
}

TEST_F(MergePlannerTest, ReconsidersPartsThatWereMissingOrBusy) {
  const auto parts = AddParts(policy_.fan_in, {});
  const auto stored = std::exchange(parts[0]->stored, nullptr);
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  parts[0]->stored = stored;
  busy_parts_.insert(parts[1]->entry.part.id);
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  busy_parts_.clear();
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), SizeIs(policy_.fan_in));
}

TEST_F(MergePlannerTest, CompactsADayThatReceivesNoMoreInserts) {
  AddParts(3, {});
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  now_ += policy_.idle_merge_delay;
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), SizeIs(3));
}

TEST_F(MergePlannerTest, LeavesPartsThatSlicingCouldNotDivide) {
  AddParts(policy_.fan_in, {.byte_count = 3 * policy_.target_part_bytes});
  EXPECT_THAT(PlanMerge(MergeClass::kLarge), IsEmpty());
}

TEST_F(MergePlannerTest, RewritesEachPartlyVisiblePartAtOnce) {
  const HashRange shard_range{0, 1000};
  const LivePart* insert_part = AddParts(1, {.level = 0, .shard_range = shard_range}).front();
  const LivePart* small_part = AddParts(2, {.shard_range = shard_range}).front();
  const LivePart* oversized_part =
      AddParts(1, {.byte_count = 3 * policy_.target_part_bytes, .shard_range = shard_range})
          .front();
  EXPECT_THAT(PlanMerge(MergeClass::kInsert), ElementsAre(insert_part));
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), ElementsAre(small_part));
  EXPECT_THAT(PlanMerge(MergeClass::kLarge), ElementsAre(oversized_part));
}

TEST_F(MergePlannerTest, MergesTheSmallPartsOfFormerShardsWithNewOnes) {
  AddParts(policy_.fan_in - 1, {.hash_range = {0, 1000}});
  AddParts(policy_.fan_in - 1, {.hash_range = {1001, 2000}});
  EXPECT_THAT(PlanMerge(MergeClass::kSmall), IsEmpty());
  const LivePart* new_part = AddParts(1, {.hash_range = {0, 2000}}).front();
  const auto inputs = PlanMerge(MergeClass::kSmall);
  ASSERT_THAT(inputs, SizeIs(policy_.fan_in));
  EXPECT_EQ(inputs.front(), new_part);
}

TEST_F(MergePlannerTest, OrdersPartsByTheirExpectedMergeLatestFirst) {
  const LivePart* small_due = AddParts(policy_.fan_in, {.byte_count = 2000, .day = 1}).front();
  const LivePart* large_due = AddParts(policy_.fan_in, {.byte_count = 3000, .day = 2}).front();
  const LivePart* almost_due = AddParts(policy_.fan_in - 1, {.day = 3}).front();
  const LivePart* one_of_two = AddParts(2, {.day = 4}).front();
  const LivePart* small_single = AddParts(1, {.byte_count = 10, .day = 5}).front();
  const LivePart* large_single = AddParts(1, {.day = 6}).front();
  const LivePart* oversized = AddParts(2, {.byte_count = 3 * policy_.target_part_bytes}).front();
  PartIndex::PartList parts = {small_due,    large_due,    almost_due, one_of_two,
                               small_single, large_single, oversized};
  SortByStability(parts, index_, policy_, now_);
  EXPECT_THAT(parts, ElementsAre(oversized, large_single, small_single, one_of_two, almost_due,
                                 large_due, small_due));
  EXPECT_EQ(PlanMerge(MergeClass::kSmall).front(), parts.back());
}

}  // namespace
}  // namespace waybill
