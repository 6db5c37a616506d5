#include "event/timestamp.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <sys/resource.h>

namespace waybill {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// Returns the time in UTC, or the error message.
std::string NormalizeTime(std::string_view text, std::string_view zone_name = "") {
  std::optional<absl::TimeZone> time_zone;
  if (!zone_name.empty()) time_zone = LoadTimeZone(zone_name).value();
  const auto time_us = ParseTimestamp(text, time_zone);
  return time_us.ok() ? FormatTimestamp(*time_us) : std::string(GetMessage(time_us.status()));
}

TEST(TimestampTest, AcceptsEverySpellingOfOneInstant) {
  for (const char* text :
       {"2026-03-05T13:18:00.25Z", "2026-03-05t13:18:00.250z", "2026-03-05 13:18:00.250000999Z",
        "2026-03-05T18:48:00.25+05:30", "2026-03-05T08:18:00.25-0500", "2026-03-06 00:18:00.25+11",
        "2026-03-05T13:18:00.25-00:00", "1772716680250", "1772716680250.0009",
        "1.77271668025e12"}) {
    EXPECT_EQ(NormalizeTime(text), "2026-03-05T13:18:00.250000Z") << text;
  }
}

TEST(TimestampTest, HandlesCalendarBoundaries) {
  EXPECT_EQ(NormalizeTime("2024-02-29T23:59:60Z"), "2024-03-01T00:00:00.000000Z");
  EXPECT_EQ(NormalizeTime("1969-12-31T23:59:59.9999999Z"), "1969-12-31T23:59:59.999999Z");
  EXPECT_EQ(NormalizeTime("0000-01-01T00:00:00Z"), "0000-01-01T00:00:00.000000Z");
  EXPECT_EQ(NormalizeTime("9999-12-31T23:59:59.999999Z"), "9999-12-31T23:59:59.999999Z");
  EXPECT_THAT(NormalizeTime("9999-12-31T23:59:59-01:00"), HasSubstr("outside the years"));
  EXPECT_EQ(NormalizeTime("946684800000"), "2000-01-01T00:00:00.000000Z");
  EXPECT_EQ(NormalizeTime("7289654399999"), "2200-12-31T23:59:59.999000Z");
}

TEST(TimestampTest, RefusesNumbersThatAreNotEpochMilliseconds) {
  for (const char* text : {"1772716680", "202603051318", "20260305131800", "1772716680250000", "0",
                           "-1772716680250", "946684799999", "7289654400000", "1e999999999999"}) {
    EXPECT_THAT(NormalizeTime(text),
                AllOf(HasSubstr(text), HasSubstr("out of range"), HasSubstr("RFC 3339")));
  }
}

TEST(TimestampTest, RefusesMalformedTimesAndNamesTheSpellings) {
  for (const char* text :
       {"", "2026-03-05", "20260305 101907", "2026-03-05T13:18Z", "2026-02-29T00:00:00Z",
        "2026-13-01T00:00:00Z", "2026-03-00T00:00:00Z", "2026-03-05T24:00:00Z",
        "2026-03-05T13:60:00Z", "2026-03-05T13:18:61Z", "2026-03-05T13:18:00.Z",
        "2026-03-05T13:18:00.1234567890Z", "2026-03-05T13:18:00+24:00", "2026-03-05T13:18:00+01:",
        "2026-03-05T13:18:00Z ", "2026-03-05T1x:18:00Z", "2026/03/05T13:18:00Z"}) {
    EXPECT_THAT(NormalizeTime(text, "UTC"),
                AllOf(HasSubstr(text), HasSubstr("not a valid"), HasSubstr("epoch milliseconds")));
  }
}

TEST(TimestampTest, ResolvesLocalTimes) {
  EXPECT_THAT(NormalizeTime("2026-03-09T09:40:00"), HasSubstr("timezone parameter"));
  EXPECT_EQ(NormalizeTime("2026-07-01 12:00:00.5", "Europe/Berlin"), "2026-07-01T10:00:00.500000Z");
  EXPECT_EQ(NormalizeTime("2026-07-01T12:00:00Z", "Europe/Berlin"), "2026-07-01T12:00:00.000000Z");
  EXPECT_THAT(NormalizeTime("2026-03-29T02:30:00", "Europe/Berlin"),
              HasSubstr("does not exist in timezone Europe/Berlin"));
  EXPECT_THAT(NormalizeTime("2026-10-25T02:30:00", "Europe/Berlin"), HasSubstr("is ambiguous"));
}

TEST(TimestampTest, LoadsOnlyZoneNames) {
  for (const char* name :
       {"UTC", "Etc/GMT+5", "America/Argentina/Buenos_Aires", "America/Port-au-Prince"}) {
    EXPECT_TRUE(LoadTimeZone(name).ok()) << name;
  }
  // The paths lead to valid zone files, so only the check of the name refuses them.
  for (const char* name : {"", "Europe", "Europe/", "Europe/Nowhere", "Europe//Berlin", "localtime",
                           "Europe/../UTC", "/usr/share/zoneinfo/UTC", "file:UTC", "+01:00"}) {
    EXPECT_THAT(GetMessage(LoadTimeZone(name).status()), HasSubstr("unknown timezone")) << name;
  }
}

TEST(TimestampTest, AgreesWithAbseil) {
  EXPECT_TRUE(rc::check([] {
    const auto time_us = *rc::gen::resize(
        100, rc::gen::inRange<int64_t>(-60'000'000'000'000'000, 250'000'000'000'000'000));
    const auto zone = absl::FixedTimeZone(60 * *rc::gen::inRange(-1439, 1440));
    const absl::Time time = absl::FromUnixMicros(time_us);
    RC_ASSERT(FormatTimestamp(time_us) ==
              absl::FormatTime("%E4Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone()));
    RC_ASSERT(ParseTimestamp(absl::FormatTime("%E4Y-%m-%d %H:%M:%E*S%Ez", time, zone)).value() ==
              time_us);
  }));
}

TEST(TimestampTest, FailedOpenOfAZoneFileIsRetryable) {
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  // UBSan opens a pipe to check a type that it has not seen, so each step runs once before.
  ASSERT_TRUE(LoadTimeZone("Asia/Tokyo").ok());
  ASSERT_FALSE(LoadTimeZone("Asia/Nowhere").ok());
  const rlimit lowered_limit{.rlim_cur = 0, .rlim_max = original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered_limit), 0);
  const Status status = LoadTimeZone("Asia/Kathmandu").status();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_TRUE(IsRetryable(status)) << status;
  EXPECT_EQ(NormalizeTime("2026-03-05T05:45:00", "Asia/Kathmandu"), "2026-03-05T00:00:00.000000Z");
}

}  // namespace
}  // namespace waybill
