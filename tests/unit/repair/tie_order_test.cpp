#include "repair/tie_order.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <string>
#include <vector>

#include "repair/reinserted_rows.h"

namespace waybill {
namespace {

using testing::ElementsAre;

// The ties that a cluster has after it has restored source_ties.
TieMap RestoreTies(const TieMap& source_ties, TieMap stored_ties = {}) {
  const auto versions = ImportTies(source_ties, stored_ties);
  for (const auto& [row, version] : source_ties) stored_ties.emplace(row, versions.at(version));
  return stored_ties;
}

// Equal versions give the alphabetical order.
std::vector<std::string> ListInOrder(const TieMap& ties) {
  std::vector<std::string> rows;
  for (const auto& [row, version] : ties) rows.push_back(row);
  std::ranges::stable_sort(rows, {}, [&](const std::string& row) { return ties.at(row); });
  return rows;
}

TEST(TieOrderTest, FailbackPutsTheStandbysRowsAfterThoseThatItHadRestored) {
  const TieMap primary = {{"d", GetFirstIndex(1) + 500}};
  TieMap standby = RestoreTies(primary);
  standby.insert({{"c", GetFirstIndex(1) + 5}, {"b", GetFirstIndex(1) + 6}});
  EXPECT_THAT(ListInOrder(RestoreTies(standby, primary)), ElementsAre("d", "c", "b"));
}

TEST(TieOrderTest, UnrelatedStoredRowsFollowTheRestoredOnes) {
  EXPECT_THAT(ListInOrder(RestoreTies({{"b", GetFirstIndex(3)}}, {{"a", GetFirstIndex(1)}})),
              ElementsAre("b", "a"));
}

TEST(TieOrderTest, RestoredRowsDoNotPassALaterStoredRow) {
  const uint64_t version = GetFirstIndex(1);
  const TieMap source = {{"b", version}, {"c", version + 1}, {"d", version + 2}};
  for (const uint64_t gap : {1, 2, 3}) {
    EXPECT_THAT(ListInOrder(RestoreTies(source, {{"b", version}, {"a", version + gap}})),
                ElementsAre("b", "c", "d", "a"));
  }
}

TEST(TieOrderTest, MissingRowPrecedesItsStoredSuccessor) {
  const TieMap source = {{"b", GetFirstIndex(1)}, {"a", GetFirstIndex(1) + 1}};
  EXPECT_THAT(ListInOrder(RestoreTies(source, {{"a", 100}})), ElementsAre("b", "a"));
}

TEST(TieOrderTest, IndexesBeyondTheImportedBitsKeepTheirOrder) {
  const uint64_t version = GetFirstIndex(1) + (uint64_t{1} << 41);
  EXPECT_TRUE(LosesOrderInImport(version));
  EXPECT_FALSE(LosesOrderInImport(GetFirstIndex(1) + 5));
  EXPECT_THAT(ListInOrder(RestoreTies({{"b", version}, {"a", version + 1}})),
              ElementsAre("b", "a"));
}

TEST(TieOrderTest, OrderSurvivesAnyNumberOfRestoresAndRecoveries) {
  TieMap ties = {
      {"d", 0}, {"c", GetFirstIndex(1)}, {"b", GetFirstIndex(20) + 9}, {"a", GetFirstIndex(21)}};
  for (int count = 0; count < 40; ++count) {
    ties = RestoreTies(ties);
    ASSERT_THAT(ListInOrder(ties), ElementsAre("d", "c", "b", "a")) << "restore " << count;
  }
}

}  // namespace
}  // namespace waybill
