#include "manifest/used_offsets.h"

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <utility>

#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

using Period = proto::UsedOffsets::Period;

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
// No zone leaves an offset and returns to it within this time.
constexpr int64_t kMaxClosedGapUs = 3 * kMicrosecondsPerDay;
// Wider than all event times, and narrow enough for sums and differences.
constexpr TimeRange kValidTimes = {-(int64_t{1} << 60), int64_t{1} << 60};

struct OffsetRange {
  TimeRange times;
  int32_t offset_seconds = 0;
};

TimeRange GetTimes(const Period& period) {
  return FromProto(period.times()).Intersect(kValidTimes);
}

std::tuple<std::string_view, int32_t, int64_t> GetSortKey(const Period& period) {
  return {period.time_zone(), period.offset_seconds(), period.times().first()};
}

bool HasSameOffset(const Period& left, const Period& right) {
  return left.offset_seconds() == right.offset_seconds() && left.time_zone() == right.time_zone();
}

// Cuts times at each change of the offset, and omits those whose offset is unknown.
std::vector<OffsetRange> SplitByOffset(const proto::ZoneOffsets& table, TimeRange times) {
  const auto& periods = table.periods();
  auto period = std::partition_point(periods.begin(), periods.end(), [&](const auto& other) {
    return other.start_us() <= times.first;
  });
  if (period != periods.begin()) --period;
  std::vector<OffsetRange> ranges;
  for (; period != periods.end() && period->start_us() <= times.last; ++period) {
    if (!period->has_offset_seconds()) continue;
    const int64_t last_us = period + 1 == periods.end() ? times.last : period[1].start_us() - 1;
    ranges.push_back({times.Intersect({period->start_us(), last_us}), period->offset_seconds()});
  }
  return ranges;
}

// Sorts the periods, and joins those of one offset that are at most max_gap_us apart.
void JoinPeriods(int64_t max_gap_us, proto::UsedOffsets& used) {
  auto periods = std::exchange(*used.mutable_periods(), {});
  std::sort(periods.pointer_begin(), periods.pointer_end(),
            [](const Period* left, const Period* right) {
              return GetSortKey(*left) < GetSortKey(*right);
            });
  Period* previous = nullptr;
  for (Period& period : periods) {
    const TimeRange times = GetTimes(period);
    if (times.IsEmpty()) continue;
    if (previous != nullptr && HasSameOffset(*previous, period) &&
        times.first - GetTimes(*previous).last <= max_gap_us + 1) {
      previous->mutable_times()->set_last(std::max(previous->times().last(), times.last));
    } else {
      *(previous = used.add_periods()) = std::move(period);
    }
  }
}

}  // namespace

TimeRange ShiftTimes(TimeRange times, int64_t seconds) {
  const int64_t shift_us = seconds * kMicrosecondsPerSecond;
  return {times.first + shift_us, times.last + shift_us};
}

void AppendUsedOffsets(const std::string& zone_name, const proto::ZoneOffsets& table,
                       TimeRange times, proto::UsedOffsets& used) {
  for (const OffsetRange& range : SplitByOffset(table, times)) {
    Period& period = *used.add_periods();
    period.set_time_zone(zone_name);
    period.set_offset_seconds(range.offset_seconds);
    ToProto(range.times, period.mutable_times());
  }
}

void MergeUsedOffsets(const proto::UsedOffsets& source, proto::UsedOffsets& target) {
  target.mutable_periods()->MergeFrom(source.periods());
  JoinPeriods(/*max_gap_us=*/0, target);
}

proto::UsedOffsets ApplyUsedOffsetsChange(proto::UsedOffsets used,
                                          const proto::UsedOffsetsChange& change) {
  used.clear_version();
  MergeUsedOffsets(change.added(), used);
  if (used.periods_size() > kMaxUsedPeriodCount) JoinPeriods(kMaxClosedGapUs, used);
  if (used.periods_size() <= kMaxUsedPeriodCount) return used;
  const int64_t now_us = std::clamp(change.current_time_us(), kValidTimes.first, kValidTimes.last);
  const auto get_distance = [now_us](const Period* period) {
    return std::max(GetTimes(*period).first - now_us, now_us - GetTimes(*period).last);
  };
  auto& periods = *used.mutable_periods();
  std::stable_sort(periods.pointer_begin(), periods.pointer_end(),
                   [&](const Period* left, const Period* right) {
                     return get_distance(left) < get_distance(right);
                   });
  periods.DeleteSubrange(kMaxUsedPeriodCount, periods.size() - kMaxUsedPeriodCount);
  JoinPeriods(/*max_gap_us=*/0, used);
  return used;
}

bool ContainsUsedOffsets(const proto::UsedOffsets& used, const proto::UsedOffsets& subset) {
  const auto& periods = used.periods();
  return std::ranges::all_of(subset.periods(), [&](const Period& period) {
    const auto next = std::partition_point(
        periods.begin(), periods.end(),
        [&](const Period& other) { return GetSortKey(other) <= GetSortKey(period); });
    return next != periods.begin() && HasSameOffset(next[-1], period) &&
           GetTimes(next[-1]).Contains(GetTimes(period));
  });
}

std::vector<TimeRange> ListChangedTimes(const proto::UsedOffsets& used, std::string_view zone_name,
                                        const proto::ZoneOffsets& table) {
  const auto& periods = used.periods();
  auto period = std::partition_point(periods.begin(), periods.end(), [&](const Period& other) {
    return other.time_zone() < zone_name;
  });
  std::vector<TimeRange> changed_times;
  for (; period != periods.end() && period->time_zone() == zone_name; ++period) {
    for (const OffsetRange& stored : SplitByOffset(table, GetTimes(*period))) {
      // If the offset is the same, the local time gives the stored time again, or is ambiguous.
      if (stored.offset_seconds == period->offset_seconds()) continue;
      const TimeRange local_times = ShiftTimes(stored.times, period->offset_seconds());
      const TimeRange candidates = {local_times.first - kMicrosecondsPerDay,
                                    local_times.last + kMicrosecondsPerDay};
      for (const OffsetRange& range : SplitByOffset(table, candidates)) {
        const TimeRange times =
            ShiftTimes(local_times, -range.offset_seconds).Intersect(range.times);
        if (!times.IsEmpty()) changed_times.push_back(times);
      }
    }
  }
  return changed_times;
}

}  // namespace waybill
