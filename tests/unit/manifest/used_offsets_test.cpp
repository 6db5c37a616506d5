#include "manifest/used_offsets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

TEST(UsedOffsetsTest, LimitClosesShortGapsBeforeItDropsDistantPeriods) {
  const auto table = LoadOffsets("UTC");
  const auto add_days = [&](int64_t step) {
    proto::UsedOffsetsChange change;
    for (int64_t index = -kMaxUsedPeriodCount; index <= kMaxUsedPeriodCount; ++index) {
      const int64_t time_us = index * step * kMicrosecondsPerDay;
      AppendUsedOffsets("zone", table, {time_us, time_us}, *change.mutable_added());
    }
    return ApplyUsedOffsetsChange({}, change);
  };
  EXPECT_EQ(add_days(1).periods_size(), 1);
  const proto::UsedOffsets used = add_days(10);
  EXPECT_EQ(used.periods_size(), kMaxUsedPeriodCount);
  EXPECT_TRUE(ContainsUsedOffsets(used, MakeUsedOffsets(table, {0, 0})));
  EXPECT_FALSE(ContainsUsedOffsets(used, MakeUsedOffsets(table, {0, 1})));
}

}  // namespace
}  // namespace waybill
