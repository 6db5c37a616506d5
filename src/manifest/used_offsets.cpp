#include "manifest/used_offsets.h"

#include <algorithm>
#include <chrono>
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
// It includes the year by which a node widens a recent time.
constexpr int64_t kMaxPresentDistanceUs = 400 * kMicrosecondsPerDay;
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

// Widens each period to whole seconds. That passes no change of an offset, which is at one too.
void PackPeriods(proto::UsedOffsets& used) {
  const auto round_down = [](int64_t time_us) {
    return std::chrono::floor<std::chrono::seconds>(std::chrono::microseconds(time_us)).count();
  };
  const auto periods = std::exchange(*used.mutable_periods(), {});
  const Period* previous = nullptr;
  proto::UsedOffsets::PackedPeriods* packed = nullptr;
  int64_t end_seconds = 0;
  for (const Period& period : periods) {
    if (previous == nullptr || !HasSameOffset(*previous, period)) {
      packed = used.add_packed_periods();
      packed->set_time_zone(period.time_zone());
      packed->set_offset_seconds(period.offset_seconds());
      end_seconds = 0;
    }
    previous = &period;
    const int64_t start_seconds = round_down(GetTimes(period).first);
    packed->add_bound_deltas(start_seconds - end_seconds);
    end_seconds = round_down(GetTimes(period).last) + 1;
    packed->add_bound_deltas(end_seconds - start_seconds);
  }
}

int64_t GetDistanceUs(const Period& period, const proto::UsedOffsetsChange& change) {
  const int64_t now_us = std::clamp(change.current_time_us(), kValidTimes.first, kValidTimes.last);
  return std::max(GetTimes(period).first - now_us, now_us - GetTimes(period).last);
}

void DropDistantPeriods(const proto::UsedOffsetsChange& change, proto::UsedOffsets& used) {
  auto& periods = *used.mutable_periods();
  std::stable_sort(periods.pointer_begin(), periods.pointer_end(),
                   [&](const Period* left, const Period* right) {
                     return GetDistanceUs(*left, change) < GetDistanceUs(*right, change);
                   });
  periods.DeleteSubrange(kMaxUnpackedPeriodCount, periods.size() - kMaxUnpackedPeriodCount);
  JoinPeriods(/*max_gap_us=*/0, used);
}

Status CheckPackedSize(const proto::UsedOffsets& used, const proto::UsedOffsetsChange& change) {
  const bool has_distant_times =
      !change.has_expected_version() &&
      std::ranges::any_of(change.added().periods(), [&](const Period& period) {
        return GetDistanceUs(period, change) > kMaxPresentDistanceUs;
      });
  const size_t max_size =
      has_distant_times ? kMaxUsedOffsetsBytesForDistantTimes : kMaxUsedOffsetsBytes;
  if (used.ByteSizeLong() <= max_size) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the record of the offsets of local times would take {} bytes, above the limit "
                   "of {}; send these times with their UTC offsets",
                   used.ByteSizeLong(), max_size);
}

}  // namespace

proto::UsedOffsets UnpackUsedOffsets(proto::UsedOffsets used) {
  constexpr int64_t kMaxSeconds = kValidTimes.last / kMicrosecondsPerSecond;
  for (const auto& packed : std::exchange(*used.mutable_packed_periods(), {})) {
    int64_t seconds = 0;
    const auto advance_bound = [&](int index) {
      const int64_t delta =
          std::clamp(packed.bound_deltas(index), -2 * kMaxSeconds, 2 * kMaxSeconds);
      seconds = std::clamp(seconds + delta, -kMaxSeconds, kMaxSeconds);
      return seconds * kMicrosecondsPerSecond;
    };
    for (int index = 0; index + 1 < packed.bound_deltas_size(); index += 2) {
      Period& period = *used.add_periods();
      period.set_time_zone(packed.time_zone());
      period.set_offset_seconds(packed.offset_seconds());
      period.mutable_times()->set_first(advance_bound(index));
      period.mutable_times()->set_last(advance_bound(index + 1) - 1);
    }
  }
  return used;
}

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

void AppendUnrecordedTimes(TimeRange times, proto::UsedOffsets& used) {
  if (times.IsEmpty()) return;
  Period& period = *used.add_periods();
  period.mutable_time_zone()->assign(kUnrecordedZoneName);
  ToProto(times.Intersect(kValidTimes), period.mutable_times());
}

void MergeUsedOffsets(const proto::UsedOffsets& source, proto::UsedOffsets& target) {
  const bool is_packed = source.packed_periods_size() + target.packed_periods_size() > 0;
  target.mutable_periods()->MergeFrom(source.periods());
  target.mutable_packed_periods()->MergeFrom(source.packed_periods());
  target = UnpackUsedOffsets(std::move(target));
  JoinPeriods(/*max_gap_us=*/0, target);
  if (is_packed) PackPeriods(target);
}

StatusOr<std::optional<proto::UsedOffsets>> ApplyUsedOffsetsChange(
    const proto::UsedOffsets& used, const proto::UsedOffsetsChange& change, bool can_pack) {
  const proto::UsedOffsets previous = UnpackUsedOffsets(used);
  if (ContainsUsedOffsets(previous, change.added())) return std::nullopt;
  if (change.has_expected_version() && change.expected_version() != used.version()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "the record of the offsets has version {}, not {}", used.version(),
                     change.expected_version());
  }
  proto::UsedOffsets result = previous;
  result.clear_version();
  result.mutable_periods()->MergeFrom(change.added().periods());
  JoinPeriods(/*max_gap_us=*/0, result);
  if (result.periods_size() > kMaxUnpackedPeriodCount) JoinPeriods(kMaxClosedGapUs, result);
  const bool is_large = result.periods_size() > kMaxUnpackedPeriodCount;
  if (is_large && !can_pack) DropDistantPeriods(change, result);
  if (ContainsUsedOffsets(previous, result)) return std::nullopt;
  if (is_large && can_pack) {
    PackPeriods(result);
    RETURN_IF_ERROR(CheckPackedSize(result, change));
  }
  return result;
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
