#include "repair/tie_order.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <random>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "common/hash.h"
#include "repair/reinserted_rows.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Bytes for each name of one letter, whose tie breakers have the alphabetical order.
const std::string& GetRow(std::string_view name) {
  static const std::vector<std::string> kRows = [] {
    std::vector<std::string> rows;
    for (char letter = 'a'; letter <= 'z'; ++letter) rows.emplace_back(1, letter);
    std::ranges::sort(rows, {}, [](const std::string& row) { return ComputeFingerprint(row); });
    return rows;
  }();
  return kRows.at(name.front() - 'a');
}

std::map<std::string, ImportedTie> ImportNamedTies(const TieMap& source_ties,
                                                   const TieMap& stored_ties) {
  TieMap source_rows;
  TieStampMap stored_rows;
  for (const auto& [name, version] : source_ties) source_rows[GetRow(name)] = version;
  for (const auto& [name, version] : stored_ties) stored_rows[GetRow(name)] = {version, version};
  const auto ties = ImportTies(source_rows, stored_rows);
  std::map<std::string, ImportedTie> result;
  for (const auto& [name, version] : source_ties) {
    if (!stored_ties.contains(name)) result[name] = ties.at(GetRow(name));
  }
  return result;
}

// The ties that a cluster has after it has restored all of source_ties.
TieMap RestoreTies(const TieMap& source_ties, TieMap stored_ties = {}) {
  for (const auto& [name, tie] : ImportNamedTies(source_ties, stored_ties)) {
    stored_ties.emplace(name, tie.order_version);
  }
  return stored_ties;
}

std::vector<std::string> ListUnorderedTies(const TieMap& source_ties, const TieMap& stored_ties) {
  std::vector<std::string> names;
  for (const auto& [name, tie] : ImportNamedTies(source_ties, stored_ties)) {
    if (!tie.is_in_order) names.push_back(name);
  }
  return names;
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

TEST(TieOrderTest, RowsOfOneSourceVersionKeepTheirOrderAroundStoredOnes) {
  const uint64_t version = GetFirstIndex(1);
  for (const uint64_t source_version : {uint64_t{0}, version}) {
    TieMap source;
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) source[name] = source_version;
    const TieMap stored = {{"b", version}, {"e", version + 1}};
    EXPECT_THAT(ListUnorderedTies(source, stored), IsEmpty());
    EXPECT_THAT(ListInOrder(RestoreTies(source, stored)),
                ElementsAre("a", "b", "c", "d", "e", "f"));
  }
}

TEST(TieOrderTest, ReportsTheRowsOfAGapThatIsTooSmall) {
  const uint64_t version = GetFirstIndex(1);
  const TieMap source = {{"e", 1}, {"d", 2}, {"c", 3}, {"b", 4}, {"a", 5}};
  EXPECT_THAT(ListUnorderedTies(source, {{"e", version}, {"b", version + 3}}), IsEmpty());
  const TieMap stored = {{"e", version}, {"b", version + 2}};
  EXPECT_THAT(ListUnorderedTies(source, stored), ElementsAre("c", "d"));
  EXPECT_THAT(ListInOrder(RestoreTies(source, stored)), ElementsAre("e", "c", "d", "b", "a"));
}

TEST(TieOrderTest, ReportsARowBetweenTwoThatAreStoredInReverse) {
  const uint64_t version = GetFirstIndex(1);
  EXPECT_THAT(ListUnorderedTies({{"a", 1}, {"b", 2}, {"c", 3}, {"d", 4}},
                                {{"c", version}, {"a", version + 8}}),
              ElementsAre("b"));
}

TEST(TieOrderTest, PrecedesARowOfClusterVersion1OrIsReported) {
  const uint64_t version = GetFirstIndex(1);
  EXPECT_THAT(ListInOrder(RestoreTies({{"a", version}}, {{"b", 0}})), ElementsAre("a", "b"));
  EXPECT_THAT(ListUnorderedTies({{"a", version}}, {{"b", 0}}), IsEmpty());
  EXPECT_THAT(ListUnorderedTies({{"c", version}}, {{"b", 0}}), ElementsAre("c"));
  EXPECT_THAT(ListUnorderedTies({{"c", version}, {"b", version + 1}}, {{"b", 0}}),
              ElementsAre("c"));
}

// A restore reaches the ties in any order, and may or may not see those that it has inserted.
TEST(TieOrderTest, InsertedRowsChangeNoOtherResult) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    TieMap source;
    TieMap stored;
    for (std::string name = "a"; name < "i"; ++name.front()) {
      if (random() % 8 != 0) source[name] = random() % 8 == 0 ? 0 : GetFirstIndex(1) + random() % 6;
      if (random() % 4 == 0) stored[name] = random() % 8 == 0 ? 0 : GetFirstIndex(1) + random() % 6;
    }
    const auto ties = ImportNamedTies(source, stored);
    const TieMap initial_ties = stored;
    for (const auto& [name, tie] : ties) {
      if (tie.is_in_order && random() % 2 == 0) stored[name] = tie.order_version;
    }
    for (const auto& [name, tie] : ImportNamedTies(source, stored)) {
      ASSERT_EQ(tie.is_in_order, ties.at(name).is_in_order) << "seed " << seed;
      if (!tie.is_in_order) continue;
      ASSERT_EQ(tie.order_version, ties.at(name).order_version) << "seed " << seed;
      stored[name] = tie.order_version;
    }
    for (const auto& [name, version] : stored) {
      for (const auto& [other_name, other_version] : stored) {
        if (initial_ties.contains(name) || !source.contains(other_name)) continue;
        ASSERT_EQ(std::tie(version, name) < std::tie(other_version, other_name),
                  std::tie(source.at(name), name) < std::tie(source.at(other_name), other_name))
            << "seed " << seed;
      }
    }
  }
}

TEST(TieOrderTest, OwnRowPrecedesOnlyTheTiesThatWereWrittenAfterItsBackup) {
  const uint64_t first = GetFirstIndex(2);
  const auto restore_beside = [&](RowStamp stamp, std::optional<LogIndex> backup_version) {
    const TieMap source_ties = {{GetRow("b"), first + 100}};
    return ImportTies(source_ties, {{GetRow("a"), stamp}}, RowOrigin::kThisCluster, backup_version)
        .at(GetRow("b"))
        .order_version;
  };
  // Writes after a rollback, within the backup's epoch and to an earlier one.
  EXPECT_EQ(restore_beside({first + 18, first + 10}, first + 200), GetFirstIndex(1));
  const uint64_t early = GetFirstIndex(1) + 10;
  EXPECT_EQ(restore_beside({early, early}, first + 200), GetFirstIndex(1));
  // Older rows that were reinserted, a row of cluster version 1, and a tie in a damaged backup.
  EXPECT_EQ(restore_beside({first + 201, first + 10}, first + 200), first + 100);
  EXPECT_EQ(restore_beside({first + 5, early}, first + 200), first + 100);
  EXPECT_EQ(restore_beside({0, 0}, first + 200), first + 100);
  EXPECT_EQ(restore_beside({first + 10, first + 10}, std::nullopt), first + 100);
}

}  // namespace
}  // namespace waybill
