#include "replica/state/merge_backlog.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

class MergeBacklogTest : public testing::Test {
 protected:
  // Adds insert parts until a writer would refuse the next one, and returns their count.
  size_t FillBacklog(uint64_t part_bytes, uint64_t memory_bytes = 0) {
    size_t count = 0;
    for (; !backlog_.IsFull(memory_bytes); ++count) {
      ++version_;
      index_.InsertPart({.part = {.id = {1, version_}, .row_count = 1, .byte_count = part_bytes},
                         .insert_versions = {version_, version_}},
                        TimePoint());
    }
    return count;
  }

  void MergeParts(size_t count) {
    for (; count > 0; --count) index_.ErasePart(index_.GetInsertParts().begin()->first.second);
    backlog_.RecordMerge();
  }

  void FailMerge() { backlog_.RecordFailure(++version_); }

  PartIndex index_;
  WriteOptions options_{.max_unmerged_parts = 100};
  MergeBacklog backlog_{index_, options_};
  LogIndex version_ = 0;
};

TEST_F(MergeBacklogTest, SlowMergesAndSingleFailuresLimitTheWrites) {
  EXPECT_EQ(FillBacklog(kMiB), 64);
  for (int round = 0; round < 3; ++round) {
    FailMerge();
    MergeParts(16);
    EXPECT_EQ(FillBacklog(kMiB), 16);
    EXPECT_EQ(backlog_.GetCommitDelay(), Duration());
  }
}

TEST_F(MergeBacklogTest, RepeatedFailuresExemptTheBacklogUntilItIsMerged) {
  FailMerge();
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(FillBacklog(kMiB), 64);
    FailMerge();
  }
  MergeParts(16);
  EXPECT_EQ(FillBacklog(kMiB), 64);
  MergeParts(index_.GetInsertParts().size());
  backlog_.ExemptParts(backlog_.GetFailureIndex());
  EXPECT_EQ(FillBacklog(kMiB), 64);
}

TEST_F(MergeBacklogTest, BytesAreNotExemptWhileTheyStayInMemory) {
  FillBacklog(kMiB);
  backlog_.ExemptParts(++version_);
  EXPECT_EQ(FillBacklog(kMiB, /*memory_bytes=*/100 * kMiB), 0);
}

TEST_F(MergeBacklogTest, ExemptPartsSlowTheCommitsAndHaveALimit) {
  Duration delay{};
  while (FillBacklog(1) > 0) {
    backlog_.ExemptParts(++version_);
    EXPECT_GT(backlog_.GetCommitDelay(), delay);
    delay = backlog_.GetCommitDelay();
  }
  EXPECT_EQ(index_.GetInsertParts().size(), 8 * options_.max_unmerged_parts);
  EXPECT_EQ(delay, 160ms);
}

}  // namespace
}  // namespace waybill
