#include "part/time_buckets.h"

#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using BucketRange = Range<int64_t>;

std::vector<BucketRange> ListRanges(const TimeBuckets& buckets) {
  return {buckets.GetRanges().begin(), buckets.GetRanges().end()};
}

TEST(TimeBucketsTest, JoinsAdjacentBucketsAndClosesTheShortestGaps) {
  const std::vector<int64_t> buckets = {100, -5, 2, 3, 4, 7};
  EXPECT_THAT(ListRanges(TimeBuckets(buckets, 4)),
              ElementsAre(BucketRange{-5, -5}, BucketRange{2, 4}, BucketRange{7, 7},
                          BucketRange{100, 100}));
  EXPECT_THAT(ListRanges(TimeBuckets(buckets, 3)),
              ElementsAre(BucketRange{-5, -5}, BucketRange{2, 7}, BucketRange{100, 100}));
  EXPECT_THAT(ListRanges(TimeBuckets(buckets, 1)), ElementsAre(BucketRange{-5, 100}));
}

TEST(TimeBucketsTest, ContainsEveryRowOfAPart) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    const RowList rows = GenerateRows(random, 500);
    const TimeBuckets buckets =
        TimeBuckets::Read(*OpenMemoryPart(rows, GenerateLayout(random))).value();
    for (const RowView row : GetViews(rows)) {
      ASSERT_TRUE(std::ranges::any_of(buckets.GetRanges(), [&](BucketRange range) {
        return range.Contains(TimeBuckets::GetBucket(row.GetTime()));
      })) << seed;
    }
  }
}

}  // namespace
}  // namespace waybill
