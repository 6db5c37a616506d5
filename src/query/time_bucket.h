#pragma once

#include <absl/time/time.h>

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "common/range.h"

namespace waybill {

// Divides time into the minutes, hours or days of a time zone. An hour or a minute that occurs
// twice when the UTC offset changes is two buckets; a day is always one.
class TimeBuckets {
 public:
  // Returns nothing unless unit_name is minute, hour or day.
  static std::optional<TimeBuckets> FromName(std::string_view unit_name, absl::TimeZone time_zone);

  // Returns the first instant of the bucket that contains time_us.
  int64_t FindStart(int64_t time_us) const;
  // May be false for a bucket in which the UTC offset changes.
  bool IsWithinOneBucket(TimeRange time_range) const;
  // As FormatTimestamp, but with the zone's UTC offset.
  std::string FormatStart(int64_t start_us) const;

 private:
  TimeBuckets(std::chrono::microseconds unit, absl::TimeZone time_zone)
      : unit_(unit), time_zone_(time_zone) {}

  std::chrono::microseconds unit_;
  absl::TimeZone time_zone_;
};

}  // namespace waybill
