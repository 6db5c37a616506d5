#include "part/erasure_set.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace waybill {
namespace {

std::string MakeEvent(std::string_view shipment_id, int64_t time_us, uint64_t event_number) {
  const std::string event_id = fmt::to_string(event_number);
  std::string row;
  AppendRow({.shipment_id = shipment_id,
             .time_us = time_us,
             .presence_mask = GetStringFieldBit(0),
             .strings = {event_id}},
            row);
  return row;
}

void AddErasure(const Erasure& erasure, uint64_t commit_version, ErasureRun::Builder& builder) {
  std::string row;
  AppendErasureRow(erasure, row);
  builder.AddRow({RowView(row.data()), {commit_version}});
}

constexpr std::array<std::string_view, 4> kShipmentIds = {"a", "b", "c", "d"};
constexpr uint64_t kTimeCount = 12;
constexpr uint64_t kVersionCount = 6;
constexpr int64_t kOwnOrderVersion = 50;

// Random erasures, which it searches one by one.
class ErasureSetTest : public testing::TestWithParam<int> {
 protected:
  ErasureSetTest() {
    std::array<ErasureRun::Builder, 3> builders;
    for (int index = 0; index < 5 * GetParam(); ++index) {
      const std::string event = DrawEvent();
      Erasure erasure = Erasure::MakeRetraction(RowView(event.data()));
      erasure.shipment_id = *std::ranges::find(kShipmentIds, erasure.shipment_id);
      if (const uint64_t kind = random_() % 3; kind == 0) {
        erasure = {.shipment_id = erasure.shipment_id, .time_range = DrawTimes()};
      } else if (kind == 1) {
        erasure.kind = Erasure::Kind::kReorder;
        erasure.order_version = int64_t(random_() % 100);
      }
      erasures_.emplace_back(erasure, random_() % kVersionCount);
      AddErasure(erasure, erasures_.back().second, builders.at(random_() % builders.size()));
    }
    set_ = ErasureSet({builders[0].FinishRun(), builders[1].FinishRun(), builders[2].FinishRun()});
  }

  std::string DrawEvent() {
    return MakeEvent(kShipmentIds.at(random_() % kShipmentIds.size()),
                     int64_t(random_() % kTimeCount), random_() % 4);
  }
  TimeRange DrawTimes() {
    const auto first = int64_t(random_() % kTimeCount);
    return {first, first + int64_t(random_() % 4)};
  }
  VersionRange DrawVersions() {
    const uint64_t first = random_() % kVersionCount;
    return {first, first + random_() % kVersionCount};
  }

  std::vector<Erasure> SelectErasures(HashRange hashes, TimeRange times, VersionRange versions) {
    std::vector<Erasure> selected;
    for (const auto& [erasure, version] : erasures_) {
      if (hashes.Contains(HashShipmentId(erasure.shipment_id)) &&
          erasure.time_range.Overlaps(times) && versions.Contains(version)) {
        selected.push_back(erasure);
      }
    }
    return selected;
  }

  std::mt19937_64 random_{uint64_t(GetParam())};
  std::vector<std::pair<Erasure, uint64_t>> erasures_;  // With their commit versions.
  ErasureSet set_;
};

TEST_P(ErasureSetTest, RowSearchesEqualALinearSearch) {
  for (int round = 0; round < 500; ++round) {
    const std::string event = DrawEvent();
    const StampedRow row{RowView(event.data()), {0, kOwnOrderVersion}};
    const VersionRange versions = round % 2 == 0 ? VersionRange() : DrawVersions();
    bool is_covered = false;
    int64_t order_version = kOwnOrderVersion;
    std::set<Fingerprint> digests;
    for (const Erasure& erasure :
         SelectErasures({row.GetHash(), row.GetHash()}, {row.GetTime(), row.GetTime()}, versions)) {
      const bool is_named = erasure.event_digest == row.ComputeTieBreaker();
      if (erasure.kind == Erasure::Kind::kReorder) {
        if (is_named) order_version = std::min(order_version, erasure.order_version);
        digests.emplace();
      } else {
        is_covered |= is_named || erasure.kind == Erasure::Kind::kErase;
        if (erasure.kind == Erasure::Kind::kRetract) digests.insert(erasure.event_digest);
      }
    }
    ASSERT_EQ(set_.CoversRow(row, versions), is_covered);
    ASSERT_EQ(set_.ComputeOrderVersion(row, versions), uint64_t(order_version));
    if (versions != VersionRange()) continue;
    std::vector<Fingerprint> expected(digests.begin(), digests.end());
    const size_t max_count = 1 + random_() % 5;
    expected.resize(std::min(expected.size(), max_count));
    ASSERT_EQ(set_.ListRetractions(row.GetShipmentId(), row.GetTime(), max_count), expected);
  }
}

TEST_P(ErasureSetTest, RangeSearchesEqualALinearSearch) {
  for (int round = 0; round < 500; ++round) {
    const std::string_view shipment_id = kShipmentIds.at(random_() % kShipmentIds.size());
    const uint64_t hash = HashShipmentId(shipment_id);
    const TimeRange times = DrawTimes();
    const VersionRange versions = DrawVersions();
    const bool is_erased = std::ranges::any_of(
        SelectErasures({hash, hash}, times, versions), [&](const Erasure& erasure) {
          return erasure.kind == Erasure::Kind::kErase && erasure.time_range.Contains(times);
        });
    ASSERT_EQ(set_.CoversTimes(shipment_id, hash, times, versions), is_erased);
    HashRange hashes{hash, hash};
    hashes.Include(HashShipmentId(kShipmentIds.at(random_() % kShipmentIds.size())));
    ASSERT_EQ(set_.MayCover(hashes, times, versions),
              !SelectErasures(hashes, times, versions).empty());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ErasureSetTest, testing::Range(0, 20));

// A walk over the shipment's erasures for each row would take hours.
TEST(LargeErasureSetTest, TestsAsManyRowsAsOneShipmentHasErasures) {
  constexpr int64_t kCount = 200'000;
  ErasureRun::Builder builder;
  for (int64_t index = 0; index < kCount; ++index) {
    AddErasure(Erasure::MakeRetraction(RowView(MakeEvent("a", 0, index).data())), 1, builder);
    AddErasure(Erasure::MakeReorder(RowView(MakeEvent("a", 1, index).data()), 7), 1, builder);
    AddErasure({.shipment_id = "a", .time_range = {2 * index + 2, 2 * index + 2}}, 1, builder);
  }
  const ErasureSet set({builder.FinishRun()});
  for (int64_t index = 0; index < kCount; ++index) {
    ASSERT_TRUE(set.CoversRow(RowView(MakeEvent("a", 0, index).data())));
    ASSERT_FALSE(set.CoversRow(RowView(MakeEvent("a", 0, kCount + index).data())));
    ASSERT_EQ(set.ComputeOrderVersion({RowView(MakeEvent("a", 1, index).data()), {1, 9}}), 7);
    ASSERT_EQ(set.CoversRow(RowView(MakeEvent("a", index + 2, 0).data())), index % 2 == 0);
  }
}

}  // namespace
}  // namespace waybill
