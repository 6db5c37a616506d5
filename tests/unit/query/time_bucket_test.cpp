#include "query/time_bucket.h"

#include <gtest/gtest.h>

#include "event/timestamp.h"

namespace waybill {
namespace {

std::string FormatBucket(std::string_view unit, std::string_view zone, std::string_view time) {
  const TimeBuckets buckets = TimeBuckets::FromName(unit, LoadTimeZone(zone).value()).value();
  return buckets.FormatStart(buckets.FindStart(ParseTimestamp(time).value()));
}

TEST(TimeBucketTest, TruncatesInTheZone) {
  EXPECT_EQ(FormatBucket("minute", "UTC", "1969-12-31T23:59:59.5Z"), "1969-12-31T23:59:00.000000Z");
  EXPECT_EQ(FormatBucket("hour", "Asia/Kathmandu", "2026-03-05T00:10:00Z"),
            "2026-03-05T05:00:00.000000+05:45");
  EXPECT_EQ(FormatBucket("day", "America/New_York", "2026-03-05T04:59:59Z"),
            "2026-03-04T00:00:00.000000-05:00");
  EXPECT_FALSE(TimeBuckets::FromName("quarter", {}));
}

TEST(TimeBucketTest, WeeksMonthsAndYearsFollowTheZonesCalendar) {
  EXPECT_EQ(FormatBucket("week", "UTC", "2026-01-04T23:59:59Z"), "2025-12-29T00:00:00.000000Z");
  EXPECT_EQ(FormatBucket("week", "Asia/Tokyo", "2026-01-04T15:00:00Z"),
            "2026-01-05T00:00:00.000000+09:00");
  EXPECT_EQ(FormatBucket("month", "Europe/Berlin", "2026-03-31T21:59:59Z"),
            "2026-03-01T00:00:00.000000+01:00");
  EXPECT_EQ(FormatBucket("month", "Europe/Berlin", "2026-03-31T22:00:00Z"),
            "2026-04-01T00:00:00.000000+02:00");
  EXPECT_EQ(FormatBucket("month", "America/Asuncion", "2023-10-15T00:00:00Z"),
            "2023-10-01T01:00:00.000000-03:00");
  EXPECT_EQ(FormatBucket("year", "America/New_York", "2026-01-01T04:59:59Z"),
            "2025-01-01T00:00:00.000000-05:00");
}

TEST(TimeBucketTest, RepeatedHourIsTwoBucketsOfOneDay) {
  EXPECT_EQ(FormatBucket("hour", "Europe/Berlin", "2025-10-26T00:59:59Z"),
            "2025-10-26T02:00:00.000000+02:00");
  EXPECT_EQ(FormatBucket("hour", "Europe/Berlin", "2025-10-26T01:00:00Z"),
            "2025-10-26T02:00:00.000000+01:00");
  EXPECT_EQ(FormatBucket("day", "Europe/Berlin", "2025-10-26T22:59:59Z"),
            "2025-10-26T00:00:00.000000+02:00");
  // Here midnight itself repeats.
  EXPECT_EQ(FormatBucket("day", "America/Havana", "2023-11-05T05:30:00Z"),
            "2023-11-05T00:00:00.000000-04:00");
}

TEST(TimeBucketTest, RepeatedPartOfAnHourIsABucketOfItsOwn) {
  EXPECT_EQ(FormatBucket("hour", "Australia/Lord_Howe", "2023-04-01T14:59:59Z"),
            "2023-04-02T01:00:00.000000+11:00");
  EXPECT_EQ(FormatBucket("hour", "Australia/Lord_Howe", "2023-04-01T15:00:00Z"),
            "2023-04-02T01:30:00.000000+10:30");
  EXPECT_EQ(FormatBucket("hour", "Pacific/Chatham", "2023-04-01T14:14:59Z"),
            "2023-04-02T02:45:00.000000+12:45");
  EXPECT_EQ(FormatBucket("hour", "Pacific/Chatham", "2023-04-01T14:15:00Z"),
            "2023-04-02T03:00:00.000000+12:45");
}

TEST(TimeBucketTest, Year10000IsFormattedInUtc) {
  EXPECT_EQ(FormatBucket("day", "Europe/Berlin", "9999-12-31T23:59:59Z"),
            "9999-12-31T23:00:00.000000Z");
}

TEST(TimeBucketTest, SkippedStartMovesToTheOffsetChange) {
  EXPECT_EQ(FormatBucket("day", "America/Sao_Paulo", "2018-11-04T12:00:00Z"),
            "2018-11-04T01:00:00.000000-02:00");
  EXPECT_EQ(FormatBucket("hour", "Australia/Lord_Howe", "2023-09-30T15:45:00Z"),
            "2023-10-01T02:30:00.000000+11:00");
}

TEST(TimeBucketTest, OffsetWithSecondsIsFormattedInUtc) {
  EXPECT_EQ(FormatBucket("day", "Africa/Monrovia", "1970-06-01T12:00:00Z"),
            "1970-06-01T00:44:30.000000Z");
}

}  // namespace
}  // namespace waybill
