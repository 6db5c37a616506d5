#include "query/time_bucket.h"

#include "event/timestamp.h"

namespace waybill {

using namespace std::chrono_literals;

std::optional<TimeBuckets> TimeBuckets::FromName(std::string_view unit_name,
                                                 absl::TimeZone time_zone) {
  if (unit_name == "minute") return TimeBuckets(1min, time_zone);
  if (unit_name == "hour") return TimeBuckets(1h, time_zone);
  if (unit_name == "day") return TimeBuckets(24h, time_zone);
  return std::nullopt;
}

int64_t TimeBuckets::FindStart(int64_t time_us) const {
  const absl::Time time = absl::FromUnixMicros(time_us);
  absl::CivilSecond start = absl::ToCivilMinute(time, time_zone_);
  if (unit_ == 1h) start = absl::CivilHour(start);
  if (unit_ == 24h) start = absl::CivilDay(start);

  const absl::TimeZone::TimeInfo info = time_zone_.At(start);
  if (info.kind == absl::TimeZone::TimeInfo::SKIPPED) return absl::ToUnixMicros(info.trans);
  return absl::ToUnixMicros(unit_ != 24h && info.post <= time ? info.post : info.pre);
}

bool TimeBuckets::IsWithinOneBucket(TimeRange time_range) const {
  return uint64_t(time_range.last) - uint64_t(time_range.first) < uint64_t(unit_.count()) &&
         FindStart(time_range.first) == FindStart(time_range.last) &&
         time_zone_.At(absl::FromUnixMicros(time_range.first)).offset ==
             time_zone_.At(absl::FromUnixMicros(time_range.last)).offset;
}

std::string TimeBuckets::FormatStart(int64_t start_us) const {
  const absl::Time start = absl::FromUnixMicros(start_us);
  const int offset_seconds = time_zone_.At(start).offset;
  // RFC 3339 cannot express the seconds that some historical offsets have.
  if (offset_seconds == 0 || offset_seconds % 60 != 0) return FormatTimestamp(start_us);
  return absl::FormatTime("%E4Y-%m-%dT%H:%M:%E6S%Ez", start, time_zone_);
}

}  // namespace waybill
