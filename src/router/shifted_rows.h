// Releases 1 and 2 did not record the UTC offsets of local times. A resend of such a time after a
// tzdata update is recognized by a stored row that differs only in its time, by a possible change
// of the offset. See journal/bugs/resend-after-tzdata-update.md.
#pragma once

#include <absl/time/time.h>

#include <span>
#include <string_view>
#include <vector>

#include "event/time_cover.h"
#include "router/replica_reader.h"

namespace waybill {

struct ShiftedRowSearch {
  absl::TimeZone time_zone;
  const proto::ZoneOffsets& zone_offsets;  // Of time_zone.
  std::vector<TimeRange> unrecorded_times;
  std::string_view rows;  // Concatenated and well-formed.
};

// Covers the time of each row that is not stored, but has such a shifted copy within
// unrecorded_times from before cluster version 4.
Task<StatusOr<TimeCover>> FindShiftedRows(ReplicaReader& reader, const SharedTopology& topology,
                                          ShiftedRowSearch search);

}  // namespace waybill
