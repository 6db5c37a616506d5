#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/range.h"
#include "proto/query.pb.h"

namespace waybill {

// Divides time into the calendar units of a time zone. An hour or a minute that occurs twice when
// the UTC offset changes is two buckets; a longer unit is always one. A week starts on Monday.
class TimeBuckets {
 public:
  static bool IsUnitName(std::string_view name, proto::FieldMatching matching);
  // Returns nothing unless unit_name is minute, hour, day, week, month or year.
  static std::optional<TimeBuckets> FromName(std::string_view unit_name, absl::TimeZone time_zone);

  // Returns the first instant of the bucket that contains time_us.
  int64_t FindStart(int64_t time_us) const;
  // May be false for a bucket in which the UTC offset changes.
  bool IsWithinOneBucket(TimeRange time_range) const;
  // As FormatTimestamp, but with the zone's UTC offset.
  std::string FormatStart(int64_t start_us) const;

 private:
  enum class Unit : uint8_t { kMinute, kHour, kDay, kWeek, kMonth, kYear };

  TimeBuckets(Unit unit, absl::TimeZone time_zone) : unit_(unit), time_zone_(time_zone) {}

  absl::CivilSecond TruncateTime(absl::CivilSecond time) const;

  Unit unit_;
  absl::TimeZone time_zone_;
};

}  // namespace waybill
