#include "query/time_bucket.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "event/timestamp.h"

namespace waybill {
namespace {

// In the order of TimeBuckets::Unit.
constexpr std::array<std::string_view, 6> kUnitNames = {"minute", "hour",  "day",
                                                        "week",   "month", "year"};

}  // namespace

bool TimeBuckets::IsUnitName(std::string_view name, proto::FieldMatching matching) {
  const std::optional<TimeBuckets> buckets = FromName(name, {});
  return buckets && (buckets->unit_ <= Unit::kDay || matching != proto::FIELD_MATCHING_LITERAL);
}

std::optional<TimeBuckets> TimeBuckets::FromName(std::string_view unit_name,
                                                 absl::TimeZone time_zone) {
  const auto* const name = std::ranges::find(kUnitNames, unit_name);
  if (name == kUnitNames.end()) return std::nullopt;
  return TimeBuckets(Unit(name - kUnitNames.begin()), time_zone);
}

absl::CivilSecond TimeBuckets::TruncateTime(absl::CivilSecond time) const {
  switch (unit_) {
    case Unit::kMinute:
      return absl::CivilMinute(time);
    case Unit::kHour:
      return absl::CivilHour(time);
    case Unit::kDay:
      return absl::CivilDay(time);
    case Unit::kWeek:
      return absl::PrevWeekday(absl::CivilDay(time) + 1, absl::Weekday::monday);
    case Unit::kMonth:
      return absl::CivilMonth(time);
    case Unit::kYear:
      break;
  }
  return absl::CivilYear(time);
}

int64_t TimeBuckets::FindStart(int64_t time_us) const {
  const absl::Time time = absl::FromUnixMicros(time_us);
  const absl::CivilSecond start = TruncateTime(absl::ToCivilSecond(time, time_zone_));
  const absl::TimeZone::TimeInfo info = time_zone_.At(start);
  if (info.kind == absl::TimeZone::TimeInfo::SKIPPED) return absl::ToUnixMicros(info.trans);
  if (unit_ >= Unit::kDay) return absl::ToUnixMicros(info.pre);
  absl::Time start_time = info.post <= time ? info.post : info.pre;
  // If the clock was set back within the bucket, the rest is a bucket of its own.
  const int offset = time_zone_.At(time).offset;
  const auto precedes_transition = [&](int64_t second) {
    return time_zone_.At(absl::FromUnixSeconds(second)).offset > offset;
  };
  int64_t low_second = absl::ToUnixSeconds(start_time);
  if (precedes_transition(low_second)) {
    int64_t high_second = absl::ToUnixSeconds(time);
    while (high_second - low_second > 1) {
      const int64_t middle_second = std::midpoint(low_second, high_second);
      (precedes_transition(middle_second) ? low_second : high_second) = middle_second;
    }
    start_time = absl::FromUnixSeconds(high_second);
  }
  return absl::ToUnixMicros(start_time);
}

bool TimeBuckets::IsWithinOneBucket(TimeRange time_range) const {
  return FindStart(time_range.first) == FindStart(time_range.last) &&
         time_zone_.At(absl::FromUnixMicros(time_range.first)).offset ==
             time_zone_.At(absl::FromUnixMicros(time_range.last)).offset;
}

std::string TimeBuckets::FormatStart(int64_t start_us) const {
  const absl::Time start = absl::FromUnixMicros(start_us);
  const absl::TimeZone::CivilInfo local = time_zone_.At(start);
  // RFC 3339 cannot express the seconds that some historical offsets have, or the year 10000.
  if (local.offset == 0 || local.offset % 60 != 0 || local.cs.year() > 9999) {
    return FormatTimestamp(start_us);
  }
  return absl::FormatTime("%E4Y-%m-%dT%H:%M:%E6S%Ez", start, time_zone_);
}

}  // namespace waybill
