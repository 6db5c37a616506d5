#include "manifest/zone_offsets.h"

#include <gtest/gtest.h>

#include <array>

#include "event/timestamp.h"

namespace waybill {
namespace {

proto::ZoneOffsets LoadOffsets(std::string_view name) {
  return ListZoneOffsets(LoadTimeZone(name).value());
}

bool IsDisputed(const proto::ZoneOffsets& local_offsets, const proto::ZoneOffsets& cluster_offsets,
                std::initializer_list<std::string_view> texts) {
  TimeCover times;
  for (const std::string_view text : texts) times.AddTime(ParseTimestamp(text).value());
  return !CheckUndisputed("", ListDisputedTimes(local_offsets, cluster_offsets), times).ok();
}

TEST(ZoneOffsetsTest, DisputesOnlyTheTimesWithOtherOffsets) {
  // Germany introduced summer time one year before Switzerland.
  const auto berlin = LoadOffsets("Europe/Berlin");
  const auto zurich = LoadOffsets("Europe/Zurich");
  EXPECT_TRUE(ListDisputedTimes(berlin, berlin).empty());
  EXPECT_FALSE(IsDisputed(berlin, zurich, {"1980-04-06T00:59:59.999999Z"}));
  EXPECT_TRUE(IsDisputed(berlin, zurich, {"1980-04-06T01:00:00Z"}));
  EXPECT_TRUE(IsDisputed(berlin, zurich, {"1980-09-28T00:59:59.999999Z"}));
  EXPECT_FALSE(IsDisputed(
      berlin, zurich, {"1970-01-01T00:00:00Z", "1980-09-28T01:00:00Z", "9999-07-01T00:00:00Z"}));
  EXPECT_TRUE(IsDisputed(berlin, LoadOffsets("Africa/Lagos"), {"9999-07-01T00:00:00Z"}));
}

TEST(ZoneOffsetsTest, TakesTheMajorityAtEachTime) {
  const auto berlin = LoadOffsets("Europe/Berlin");
  const auto lagos = LoadOffsets("Africa/Lagos");
  EXPECT_TRUE(ListDisputedTimes(berlin, FindCommonOffsets(std::array{&berlin, &lagos, &berlin}, 2))
                  .empty());
  const auto tie = FindCommonOffsets(std::array{&berlin, &lagos}, 2);
  for (const proto::ZoneOffsets& offsets : {berlin, lagos}) {
    EXPECT_FALSE(IsDisputed(offsets, tie, {"2020-01-01T00:00:00Z"}));
    EXPECT_TRUE(IsDisputed(offsets, tie, {"2020-07-01T00:00:00Z"}));
  }
  EXPECT_TRUE(
      IsDisputed(berlin, FindCommonOffsets(std::array{&berlin}, 2), {"2020-01-01T00:00:00Z"}));
}

}  // namespace
}  // namespace waybill
