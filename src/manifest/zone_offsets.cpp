#include "manifest/zone_offsets.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>

#include "event/timestamp.h"

namespace waybill {
namespace {

// A table has the changes of these years. Later years repeat the rule of the last one.
constexpr absl::CivilYear kFirstYear(0);
constexpr absl::CivilYear kLastYear(2200);

absl::Time GetYearStart(absl::CivilYear year) { return absl::FromCivil(year, absl::UTCTimeZone()); }

std::optional<int32_t> FindOffset(const proto::ZoneOffsets& table, int64_t time_us) {
  const auto& periods = table.periods();
  const auto next =
      std::partition_point(periods.begin(), periods.end(),
                           [time_us](const auto& period) { return period.start_us() <= time_us; });
  if (next == periods.begin() || !next[-1].has_offset_seconds()) return std::nullopt;
  return next[-1].offset_seconds();
}

// Extends the last period instead if it has the same offset.
void AppendPeriod(int64_t start_us, std::optional<int32_t> offset_seconds,
                  proto::ZoneOffsets& table) {
  if (!table.periods().empty() && FindOffset(table, start_us) == offset_seconds) return;
  proto::ZoneOffsets::Period& period = *table.add_periods();
  period.set_start_us(start_us);
  if (offset_seconds) period.set_offset_seconds(*offset_seconds);
}

}  // namespace

proto::ZoneOffsets ListZoneOffsets(absl::TimeZone time_zone) {
  proto::ZoneOffsets table;
  absl::Time time = GetYearStart(kFirstYear);
  AppendPeriod(TimeRange().first, time_zone.At(time).offset, table);
  absl::TimeZone::CivilTransition transition;
  while (time_zone.NextTransition(time, &transition) && transition.from < kLastYear + 1) {
    time = absl::FromCivil(transition.from, absl::UTCTimeZone()) -
           absl::Seconds(time_zone.At(time).offset);
    AppendPeriod(absl::ToUnixMicros(time), time_zone.At(time).offset, table);
  }
  return table;
}

proto::ZoneOffsets FindCommonOffsets(std::span<const proto::ZoneOffsets* const> tables,
                                     size_t quorum_size) {
  std::set<int64_t> start_times = {TimeRange().first};
  for (const proto::ZoneOffsets* const table : tables) {
    for (const auto& period : table->periods()) start_times.insert(period.start_us());
  }
  proto::ZoneOffsets common_table;
  for (const int64_t start_us : start_times) {
    std::map<int32_t, size_t> vote_counts;
    std::optional<int32_t> common_offset;
    for (const proto::ZoneOffsets* const table : tables) {
      const std::optional<int32_t> offset = FindOffset(*table, start_us);
      if (offset && ++vote_counts[*offset] >= quorum_size) common_offset = offset;
    }
    AppendPeriod(start_us, common_offset, common_table);
  }
  return common_table;
}

std::vector<TimeRange> ListDisputedTimes(const proto::ZoneOffsets& local_offsets,
                                         const proto::ZoneOffsets& cluster_offsets) {
  const proto::ZoneOffsets common_table =
      FindCommonOffsets(std::array{&local_offsets, &cluster_offsets}, 2);
  std::vector<TimeRange> ranges;
  for (const auto& period : common_table.periods()) {
    if (!period.has_offset_seconds()) {
      ranges.push_back({.first = period.start_us()});
    } else if (!ranges.empty() && period.start_us() < absl::ToUnixMicros(GetYearStart(kLastYear))) {
      ranges.back().last = std::min(ranges.back().last, period.start_us() - 1);
    }
  }
  return ranges;
}

Status CheckUndisputed(std::string_view zone_name, std::span<const TimeRange> disputed_times,
                       const TimeCover& times) {
  const auto range = std::ranges::find_if(
      disputed_times, [&](TimeRange disputed) { return times.Overlaps(disputed); });
  if (range == disputed_times.end()) return OkStatus();
  return MakeError(
      StatusCode::kUnavailable,
      "no majority of the coordinators confirms this node's rules for timezone {} from {} to {}; "
      "use another node or times with an offset, or install the same tzdata on every host and "
      "restart its processes",
      zone_name, FormatTimestamp(range->first), FormatTimestamp(range->last));
}

}  // namespace waybill
