#include "gateway/salvage_counts.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(SalvageCountsTest, RowsOfAnUnconfirmedAndAConfirmedCopyCountOnce) {
  const SalvageCounts counts{.inserted_count = 100, .unconfirmed_count = 70, .readable_count = 90};
  EXPECT_EQ(counts.CountSalvagedRows(), 100);
  EXPECT_EQ(counts.CountUnconfirmedRows(), 10);
}

TEST(SalvageCountsTest, RepetitionCountsTheRowsThatAreStoredAlready) {
  const SalvageCounts counts{.inserted_count = 5, .readable_count = 90};
  EXPECT_EQ(counts.CountSalvagedRows(), 90);
  EXPECT_EQ(counts.CountUnconfirmedRows(), 0);
}

}  // namespace
}  // namespace waybill
