#include "query/value_order.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace waybill {
namespace {

constexpr int32_t kHourSeconds = 3600;

std::string QuoteCell(std::string_view text) { return fmt::format("\"{}\"", text); }

std::partial_ordering CompareTimes(std::string_view value, std::string_view bound,
                                   std::optional<int32_t> bound_offset_seconds = {}) {
  return CompareWithTimeBound(ParseTimeCell(QuoteCell(value)).value(),
                              ParseTimeCell(QuoteCell(bound)).value(), bound_offset_seconds);
}

TEST(ValueOrderTest, ClassifiesTimes) {
  for (const char* const text : {"2026-03-05T13:18:00Z", "2026-03-05 13:18:00.5+0100"}) {
    EXPECT_EQ(ParseTimeCell(QuoteCell(text)).value().kind, kInstantTime) << text;
  }
  for (const char* const text : {"2026-03-05T13:18:00", "2026-03-05"}) {
    EXPECT_EQ(ParseTimeCell(QuoteCell(text)).value().kind, kLocalTime) << text;
  }
  for (const char* const text : {"2026-03-05T13:18:00 CET", "2026-03-05 1:18 pm"}) {
    EXPECT_EQ(ParseTimeCell(QuoteCell(text)).value().kind, kOtherTime) << text;
  }
  for (const char* const text : {"", "2026-03", "2026-13-05", "2026-03-05-A17", "2026-03-05T"}) {
    EXPECT_FALSE(ParseTimeCell(QuoteCell(text))) << text;
  }
  EXPECT_FALSE(ParseTimeCell("1772716680000"));
}

TEST(ValueOrderTest, RandomTimesCompareAsTheirInstants) {
  std::mt19937_64 random(1);
  const auto draw_time = [&] {
    const absl::Time time = absl::FromUnixSeconds(1'772'716'680) + absl::Hours(random() % 30) +
                            absl::Nanoseconds(random() % 3 * (random() % 2 == 0 ? 1 : 500'000'000));
    const absl::TimeZone zone = absl::FixedTimeZone((int(random() % 105) - 48) * 900);
    return std::pair(time, absl::FormatTime(absl::RFC3339_full, time, zone));
  };
  for (int round = 0; round < 5000; ++round) {
    const auto [left, left_text] = draw_time();
    const auto [right, right_text] = draw_time();
    const auto expected_order = absl::ToUnixNanos(left) <=> absl::ToUnixNanos(right);
    ASSERT_EQ(CompareTimes(left_text, right_text), expected_order) << left_text << right_text;
    ASSERT_EQ(CompareByValue(QuoteCell(left_text), QuoteCell(right_text)),
              left == right ? left_text <=> right_text : expected_order)
        << left_text << right_text;
  }
}

TEST(ValueOrderTest, MissingOffsetIsUnorderedOnlyIfItDecides) {
  using Order = std::partial_ordering;
  EXPECT_EQ(CompareTimes("2026-03-05T10:00:00", "2026-03-05T12:00:00Z"), Order::unordered);
  EXPECT_EQ(CompareTimes("2026-03-04T10:00:00", "2026-03-05T12:00:00Z"), Order::less);
  EXPECT_EQ(CompareTimes("2026-03-05 13:00:00", "2026-03-05T12:00:00"), Order::greater);
  EXPECT_EQ(CompareTimes("2026-03-05T00:30:00Z", "2026-03-05"), Order::greater);
  EXPECT_EQ(CompareTimes("2026-03-05T00:30:00+01:00", "2026-03-05"), Order::unordered);
  EXPECT_EQ(CompareTimes("2026-03-05T00:30:00+01:00", "2026-03-05", 0), Order::less);
  EXPECT_EQ(CompareTimes("2026-03-04T23:30:00Z", "2026-03-05", kHourSeconds), Order::greater);
  EXPECT_EQ(CompareTimes("2026-03-05 11:59 pm", "2026-03-06T10:00:00Z"), Order::unordered);
  EXPECT_EQ(CompareTimes("2026-03-05 11:59 pm", "2026-03-09T10:00:00Z"), Order::less);
}

TEST(ValueOrderTest, ReadsEachSpellingOfEventTime) {
  for (const char* const text :
       {"2026-03-05T22:18+09:00", "2026-03-05 08:18:00 -0500", "2026-03-05 13:18 UTC",
        "2026-03-05T13:18:00,000Z", "2026-03-05 13:18:00 +0000 UTC", "2026-03-05 14:18 +01"}) {
    EXPECT_EQ(CompareTimes(text, "2026-03-05T13:18:00Z"), std::partial_ordering::equivalent)
        << text;
  }
  EXPECT_EQ(CompareTimes("2026-03-05T13:18:00,000000002Z", "2026-03-05T13:18:00.000000001Z"),
            std::partial_ordering::greater);
  EXPECT_EQ(CompareByValue(R"("2026-03-05 13:18")", R"("2026-03-05 09:00:15")"),
            std::strong_ordering::greater);
}

TEST(ValueOrderTest, UnknownSpellingIsOrderedOnlyByItsDate) {
  using Order = std::partial_ordering;
  EXPECT_EQ(CompareTimes("2026-03-05 1:18 pm", "2026-03-05 11:00 am"), Order::unordered);
  EXPECT_EQ(CompareTimes("2026-03-05 1:18 pm", "2026-03-05 11:00"), Order::unordered);
  EXPECT_EQ(CompareTimes("2026-03-05 1:18 pm", "2026-03-05"), Order::greater);
  EXPECT_EQ(CompareTimes("2026-03-05 1:18 pm", "2026-03-06"), Order::less);
  EXPECT_EQ(CompareTimes("2026-03-05 23:18 PST", "2026-03-06 01:00 CET"), Order::unordered);
  EXPECT_EQ(CompareTimes("2026-03-05 23:18 PST", "2026-03-09"), Order::less);
}

TEST(ValueOrderTest, UnknownZoneMattersOnlyForABoundInAZone) {
  const char* const text = "2026-03-05T23:18:00+01:00[Europe/Paris]";
  EXPECT_EQ(CompareTimes(text, "2026-03-06"), std::partial_ordering::less);
  EXPECT_EQ(CompareTimes(text, "2026-03-06", kHourSeconds), std::partial_ordering::unordered);
}

TEST(ValueOrderTest, PossibleWindowIsOrderedOnlyIfItsOffsetWouldAgree) {
  using Order = std::partial_ordering;
  for (const char* const text : {"2026-03-05 08:00-12:00", "2026-03-05 12:00-14:00",
                                 "2026-03-05T12:00-14:00", "2026-03-05 22:00 - 06:00"}) {
    EXPECT_EQ(CompareTimes(text, "2026-03-05", kHourSeconds), Order::greater) << text;
    EXPECT_EQ(CompareTimes(text, "2026-03-06", kHourSeconds), Order::less) << text;
    EXPECT_EQ(CompareTimes(text, "2026-03-05 09:00-10:00"), Order::unordered) << text;
  }
  EXPECT_EQ(CompareTimes("2026-03-05 22:00-06:00", "2026-03-06", 0), Order::unordered);
  EXPECT_EQ(CompareTimes("2026-03-05T22:00-06:00", "2026-03-06", 0), Order::greater);
}

TEST(ValueOrderTest, OrderOfExtremesIsTotal) {
  const std::vector<std::string> cells = {R"("-01.5")",
                                          "0",
                                          R"("00")",
                                          "8",
                                          R"("008")",
                                          R"("08")",
                                          "11",
                                          R"("")",
                                          R"("01e5")",
                                          R"("2027-01-10T01:00:00+08:00")",
                                          R"("2027-01-09T15:00:00-08:00")",
                                          R"("n/a")"};
  for (size_t left = 0; left < cells.size(); ++left) {
    for (size_t right = 0; right < cells.size(); ++right) {
      EXPECT_EQ(CompareByValue(cells[left], cells[right]), left <=> right)
          << cells[left] << cells[right];
    }
  }
}

}  // namespace
}  // namespace waybill
