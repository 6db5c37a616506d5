#include "repair/order_restorer.h"

#include <gtest/gtest.h>

#include <random>

#include "part/row_order.h"

namespace waybill {
namespace {

uint64_t ImportForeign(uint64_t version) {
  return ImportOrderVersion(version, RowOrigin::kOtherCluster, true).value();
}

TEST(ImportOrderVersionTest, KeepsTheOrderOfAnyVersionsThroughManyRestores) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> versions = {0, ComputeClockOrder(0), ComputeClockOrder(INT64_MAX)};
  for (int restore_index = 0; restore_index < 250; ++restore_index) {
    // The cluster's own events from before its finalize.
    versions.push_back(GetFirstIndex(1 + random() % 63) + (random() >> 17));
    std::ranges::sort(versions, IsLowerOrder);
    std::ranges::transform(versions, versions.begin(), ImportForeign);
    ASSERT_TRUE(std::ranges::is_sorted(versions, IsLowerOrder));
    ASSERT_EQ(std::ranges::adjacent_find(versions), versions.end());
    ASSERT_TRUE(IsLowerOrder(versions[versions.size() - 3], 0));
    ASSERT_EQ(versions[versions.size() - 2], ComputeClockOrder(0));
  }
}

TEST(ImportOrderVersionTest, KeepsTheVersionsOfThisCluster) {
  for (const bool has_order_stamps : {false, true}) {
    EXPECT_EQ(
        ImportOrderVersion(GetFirstIndex(20), RowOrigin::kThisCluster, has_order_stamps).value(),
        GetFirstIndex(20));
  }
}

TEST(ImportOrderVersionTest, RefusesBeforeTheFinalizeWhatRelease3CannotOrder) {
  const auto import_version = [](uint64_t version, RowOrigin origin = RowOrigin::kOtherCluster) {
    return ImportOrderVersion(version, origin, false);
  };
  EXPECT_EQ(import_version(0).value(), 0);
  EXPECT_EQ(import_version(GetFirstIndex(1)).value(), 0xf100'0000'0001);
  EXPECT_EQ(import_version(0xf100'0000'0001).value(), 0xe100'0000'0001);
  for (const uint64_t version : {uint64_t{1}, GetFirstIndex(16), GetFirstIndex(1) + (1UL << 40)}) {
    EXPECT_TRUE(absl::IsFailedPrecondition(import_version(version).status())) << version;
  }
  for (const uint64_t version : {ComputeClockOrder(1), ImportForeign(0)}) {
    EXPECT_TRUE(absl::IsFailedPrecondition(import_version(version).status()));
    EXPECT_TRUE(
        absl::IsFailedPrecondition(import_version(version, RowOrigin::kThisCluster).status()));
  }
}

}  // namespace
}  // namespace waybill
