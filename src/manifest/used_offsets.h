// The record of the UTC offsets with which local times were converted. A row has only its UTC time,
// so a local time that is sent again after a change of its offset would be a second event. A node
// extends the record before it writes such rows, and refuses the times that contradict it.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/range.h"
#include "common/status.h"
#include "common/version.h"
#include "proto/query.pb.h"
#include "proto/used_offsets.pb.h"

namespace waybill {

// Release 3 cannot read a packed record, and drops periods instead.
inline constexpr Feature kPackedOffsetsFeature{"packing the offsets of local times", 4};
inline constexpr Feature kOffsetImportFeature{"a restore with allow_other_tzdata", 4};

// The zone of the periods in which a release before 4 has stored events. Release 3 cannot tell
// which of them releases 1 and 2 have stored without a record. tzdata reserves the name.
inline constexpr std::string_view kUnrecordedZoneName = "Etc/Unknown";
inline constexpr Feature kUnrecordedTimesFeature{"the times without recorded offsets", 4};

// A record with more periods is packed, which takes about 8 bytes for each.
inline constexpr int kMaxUnpackedPeriodCount = 2048;
// Each change logs the whole record. The difference is kept for live feeds and restores.
inline constexpr size_t kMaxUsedOffsetsBytes = 256 * kKiB;
inline constexpr size_t kMaxUsedOffsetsBytesForDistantTimes = 192 * kKiB;

// Only MergeUsedOffsets and ApplyUsedOffsetsChange take a packed record without this call.
proto::UsedOffsets UnpackUsedOffsets(proto::UsedOffsets used);

TimeRange ShiftTimes(TimeRange times, int64_t seconds);

// Appends the offsets that table has for times. Call MergeUsedOffsets to restore the order.
void AppendUsedOffsets(const std::string& zone_name, const proto::ZoneOffsets& table,
                       TimeRange times, proto::UsedOffsets& used);

// Appends a period of kUnrecordedZoneName, unless times is empty.
void AppendUnrecordedTimes(TimeRange times, proto::UsedOffsets& used);

// target becomes the union, in order, and keeps its version. It is packed if either one was.
void MergeUsedOffsets(const proto::UsedOffsets& source, proto::UsedOffsets& target);

// Returns the union, without a version, or nothing if used needs no change. Above
// kMaxUnpackedPeriodCount, it closes short gaps and then packs the periods, and fails if they do
// not fit. Without can_pack, it drops those that are farthest from the present instead.
StatusOr<std::optional<proto::UsedOffsets>> ApplyUsedOffsetsChange(
    const proto::UsedOffsets& used, const proto::UsedOffsetsChange& change, bool can_pack);

bool ContainsUsedOffsets(const proto::UsedOffsets& used, const proto::UsedOffsets& subset);

// Returns the times, as table converts them, whose local time was converted differently before.
std::vector<TimeRange> ListChangedTimes(const proto::UsedOffsets& used, std::string_view zone_name,
                                        const proto::ZoneOffsets& table);

}  // namespace waybill
