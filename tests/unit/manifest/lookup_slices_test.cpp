#include "manifest/lookup_slices.h"

#include <gtest/gtest.h>

#include <random>

namespace waybill {
namespace {

void ExpectPartition(HashRange range, size_t slice_count) {
  uint64_t next_hash = range.first;
  for (size_t index = 0; index < slice_count; ++index) {
    const HashRange slice = GetLookupSlice(range, slice_count, index);
    if (slice.IsEmpty()) continue;
    EXPECT_EQ(slice.first, next_hash);
    EXPECT_EQ(FindLookupSlice(range, slice_count, slice.first), index);
    EXPECT_EQ(FindLookupSlice(range, slice_count, slice.last), index);
    next_hash = slice.last + 1;
  }
  EXPECT_EQ(next_hash, range.last + 1);
}

TEST(LookupSlicesTest, PartitionEveryRange) {
  std::mt19937_64 random(1);
  for (size_t slice_count = 1; slice_count <= 5; ++slice_count) {
    ExpectPartition({}, slice_count);
    for (int shift = 1; shift < 64; ++shift) {
      const uint64_t first = random() >> 1;
      ExpectPartition({first, first + (random() >> shift)}, slice_count);
    }
  }
}

TEST(LookupSlicesTest, StartAtTheDocumentedHashes) {
  EXPECT_EQ(GetLookupSlice({}, 3, 1), (HashRange{0x5555'5555'5555'5555, 0xaaaa'aaaa'aaaa'aaa9}));
}

}  // namespace
}  // namespace waybill
