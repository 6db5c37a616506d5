// The record of the UTC offsets with which local times were converted. A row has only its UTC time,
// so a local time that is sent again after a change of its offset would be a second event. A node
// extends the record before it writes such rows, and refuses the times that contradict it.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "common/range.h"
#include "common/version.h"
#include "proto/query.pb.h"
#include "proto/used_offsets.pb.h"

namespace waybill {

// An older coordinator would drop the record from the topology.
inline constexpr Feature kUsedOffsetsFeature{"recording the offsets of local times", 3};

// Each change logs the whole record.
inline constexpr int kMaxUsedPeriodCount = 2048;

TimeRange ShiftTimes(TimeRange times, int64_t seconds);

// Appends the offsets that table has for times. Call MergeUsedOffsets to restore the order.
void AppendUsedOffsets(const std::string& zone_name, const proto::ZoneOffsets& table,
                       TimeRange times, proto::UsedOffsets& used);

// target becomes the union, in order, and keeps its version.
void MergeUsedOffsets(const proto::UsedOffsets& source, proto::UsedOffsets& target);

// Returns the union, without a version. Above kMaxUsedPeriodCount, it first closes short gaps and
// then drops the periods that are farthest from the present.
proto::UsedOffsets ApplyUsedOffsetsChange(proto::UsedOffsets used,
                                          const proto::UsedOffsetsChange& change);

bool ContainsUsedOffsets(const proto::UsedOffsets& used, const proto::UsedOffsets& subset);

// Returns the times, as table converts them, whose local time was converted differently before.
std::vector<TimeRange> ListChangedTimes(const proto::UsedOffsets& used, std::string_view zone_name,
                                        const proto::ZoneOffsets& table);

}  // namespace waybill
