#include "recovery/hash_range_set.h"

#include <gmock/gmock.h>

namespace waybill {
namespace {

using testing::ElementsAre;

TEST(HashRangeSetTest, JoinsAdjacentAndOverlappingRanges) {
  HashRangeSet set;
  for (const HashRange range : {HashRange{20, UINT64_MAX}, {0, 4}, {6, 9}, {12, 11}}) {
    set.InsertRange(range);
  }
  EXPECT_THAT(set.GetRanges(),
              ElementsAre(HashRange{0, 4}, HashRange{6, 9}, HashRange{20, UINT64_MAX}));
  EXPECT_FALSE(set.Contains({4, 6}));
  EXPECT_FALSE(set.Overlaps({10, 19}));
  EXPECT_TRUE(set.Overlaps({10, 20}));
  set.InsertRange({5, 5});
  set.InsertRange({8, 19});
  EXPECT_THAT(set.GetRanges(), ElementsAre(HashRange()));
}

TEST(HashRangeSetTest, IntersectsAndSurvivesSerialization) {
  HashRangeSet left;
  left.InsertRange({0, 9});
  left.InsertRange({20, 29});
  HashRangeSet right;
  right.InsertRange({9, 21});
  EXPECT_THAT(HashRangeSet(left.Intersect(right).MakeMessages()).GetRanges(),
              ElementsAre(HashRange{9, 9}, HashRange{20, 21}));
}

TEST(HashRangeSetTest, PartitionsAtTheEndsOfEachCut) {
  EXPECT_THAT(PartitionRange({10, UINT64_MAX}, {{0, 5}, {0, 19}, {30, UINT64_MAX}, {}}),
              ElementsAre(HashRange{10, 19}, HashRange{20, 29}, HashRange{30, UINT64_MAX}));
}

}  // namespace
}  // namespace waybill
