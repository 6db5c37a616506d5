#include "manifest/used_offsets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <string>
#include <string_view>

#include "event/timestamp.h"
#include "manifest/zone_offsets.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

proto::ZoneOffsets LoadOffsets(std::string_view name) {
  return ListZoneOffsets(LoadTimeZone(name).value());
}

TimeRange ParseRange(std::string_view first_text, std::string_view end_text) {
  return {ParseTimestamp(first_text).value(), ParseTimestamp(end_text).value() - 1};
}

proto::UsedOffsets MakeUsedOffsets(const proto::ZoneOffsets& table, TimeRange times) {
  proto::UsedOffsets used;
  AppendUsedOffsets("zone", table, times, used);
  MergeUsedOffsets({}, used);
  return used;
}

TEST(UsedOffsetsTest, UnchangedRulesRefuseNoTime) {
  for (const char* const name : {"Europe/Berlin", "Pacific/Apia", "Australia/Lord_Howe"}) {
    const auto table = LoadOffsets(name);
    const auto used =
        MakeUsedOffsets(table, ParseRange("0000-01-01T00:00:00Z", "9999-01-01T00:00:00Z"));
    EXPECT_THAT(ListChangedTimes(used, "zone", table), IsEmpty()) << name;
  }
}

TEST(UsedOffsetsTest, ListsTheUsedTimesWhoseOffsetHasChanged) {
  // Lagos has the offset of Berlin's winter. Berlin's summer began on 2026-03-29 at 01:00 UTC.
  const auto berlin = LoadOffsets("Europe/Berlin");
  const auto lagos = LoadOffsets("Africa/Lagos");
  const TimeRange times = ParseRange("2026-03-01T00:00:00Z", "2026-04-01T00:00:00Z");
  EXPECT_THAT(ListChangedTimes(MakeUsedOffsets(berlin, times), "zone", lagos),
              ElementsAre(ParseRange("2026-03-29T02:00:00Z", "2026-04-01T01:00:00Z")));
  EXPECT_THAT(ListChangedTimes(MakeUsedOffsets(lagos, times), "zone", berlin),
              ElementsAre(ParseRange("2026-03-29T01:00:00Z", "2026-03-31T23:00:00Z")));
  EXPECT_THAT(ListChangedTimes(MakeUsedOffsets(berlin, times), "other", lagos), IsEmpty());
}

TEST(UsedOffsetsTest, UnionKeepsBothOffsetsOfATime) {
  const TimeRange times = ParseRange("2026-07-01T00:00:00Z", "2026-07-02T00:00:00Z");
  const auto berlin_used = MakeUsedOffsets(LoadOffsets("Europe/Berlin"), times);
  const auto lagos_used = MakeUsedOffsets(LoadOffsets("Africa/Lagos"), times);
  proto::UsedOffsets used = berlin_used;
  EXPECT_FALSE(ContainsUsedOffsets(used, lagos_used));
  MergeUsedOffsets(lagos_used, used);
  MergeUsedOffsets(berlin_used, used);
  EXPECT_EQ(used.periods_size(), 2);
  EXPECT_TRUE(ContainsUsedOffsets(used, berlin_used));
  EXPECT_TRUE(ContainsUsedOffsets(used, lagos_used));
}

// One instant on every step-th day, from first_index to last_index.
proto::UsedOffsetsChange MakeChange(int64_t step, int64_t first_index, int64_t last_index) {
  const auto table = LoadOffsets("UTC");
  proto::UsedOffsetsChange change;
  for (int64_t index = first_index; index <= last_index; ++index) {
    const int64_t time_us = index * step * kMicrosecondsPerDay;
    AppendUsedOffsets("zone", table, {time_us, time_us}, *change.mutable_added());
  }
  return change;
}

TEST(UsedOffsetsTest, LimitClosesShortGapsBeforeItDropsDistantPeriods) {
  const auto table = LoadOffsets("UTC");
  const auto add_days = [&](int64_t step) {
    const auto change = MakeChange(step, -kMaxUnpackedPeriodCount, kMaxUnpackedPeriodCount);
    return ApplyUsedOffsetsChange({}, change, /*can_pack=*/false).value().value();
  };
  EXPECT_EQ(add_days(1).periods_size(), 1);
  const proto::UsedOffsets used = add_days(10);
  EXPECT_EQ(used.periods_size(), kMaxUnpackedPeriodCount);
  EXPECT_TRUE(ContainsUsedOffsets(used, MakeUsedOffsets(table, {0, 0})));
  EXPECT_FALSE(ContainsUsedOffsets(used, MakeUsedOffsets(table, {0, 1})));
}

TEST(UsedOffsetsTest, PackedRecordKeepsEveryPeriodAndRefusesNoTime) {
  const auto berlin = LoadOffsets("Europe/Berlin");
  std::mt19937_64 random(1);
  proto::UsedOffsets used;
  proto::UsedOffsets expected;
  for (int zone_index = 0; zone_index < 40; ++zone_index) {
    const auto first_us = int64_t(random() % (36'500 * kMicrosecondsPerDay));
    const TimeRange times{first_us - 20'000 * kMicrosecondsPerDay,
                          first_us + 30'000 * kMicrosecondsPerDay};
    proto::UsedOffsetsChange change;
    AppendUsedOffsets(std::to_string(zone_index), berlin, times, *change.mutable_added());
    used = ApplyUsedOffsetsChange(used, change, /*can_pack=*/true).value().value();
    EXPECT_EQ(ApplyUsedOffsetsChange(used, change, /*can_pack=*/true).value(), std::nullopt);
    MergeUsedOffsets(change.added(), expected);
  }
  ASSERT_GT(expected.periods_size(), 3 * kMaxUnpackedPeriodCount);
  EXPECT_LT(used.ByteSizeLong(), 9 * expected.periods_size());
  proto::UsedOffsets merged;
  MergeUsedOffsets(used, merged);
  EXPECT_EQ(merged.SerializeAsString(), used.SerializeAsString());
  used = UnpackUsedOffsets(used);
  EXPECT_TRUE(ContainsUsedOffsets(used, expected));
  for (int zone_index = 0; zone_index < 40; ++zone_index) {
    EXPECT_THAT(ListChangedTimes(used, std::to_string(zone_index), berlin), IsEmpty());
  }
}

TEST(UsedOffsetsTest, UnpackingBoundsAnyDeltas) {
  proto::UsedOffsets used;
  auto& packed = *used.add_packed_periods();
  for (const int64_t delta : {INT64_MIN, INT64_MAX, INT64_MAX, INT64_MIN, int64_t{1}}) {
    packed.add_bound_deltas(delta);
  }
  proto::UsedOffsets merged;
  MergeUsedOffsets(used, merged);
  EXPECT_EQ(UnpackUsedOffsets(merged).periods_size(), 1);
}

TEST(UsedOffsetsTest, FullRecordRefusesDistantTimesAndKeepsRoomForThePresent) {
  proto::UsedOffsetsChange restored = MakeChange(10, 100, 55'000);
  restored.set_expected_version(0);
  const auto used = ApplyUsedOffsetsChange({}, restored, /*can_pack=*/true).value().value();
  EXPECT_TRUE(ApplyUsedOffsetsChange(used, MakeChange(10, 0, 0), /*can_pack=*/true).value());
  EXPECT_EQ(ApplyUsedOffsetsChange(used, MakeChange(10, 90, 90), /*can_pack=*/true).status().code(),
            StatusCode::kInvalidArgument);
}

TEST(UsedOffsetsTest, ImportFailsIfTheRecordHasChangedSinceItsCheck) {
  proto::UsedOffsets used;
  used.set_version(7);
  proto::UsedOffsetsChange change = MakeChange(1, 0, 0);
  change.set_expected_version(6);
  EXPECT_EQ(ApplyUsedOffsetsChange(used, change, /*can_pack=*/true).status().code(),
            StatusCode::kFailedPrecondition);
  change.set_expected_version(7);
  EXPECT_TRUE(ApplyUsedOffsetsChange(used, change, /*can_pack=*/true).value());
}

}  // namespace
}  // namespace waybill
