#pragma once

#include "event/timestamp.h"
#include "manifest/zone_offsets.h"
#include "runtime/task.h"

namespace waybill {

// Answers from this host's tzdata, so it is never forwarded to the appender.
inline Task<StatusOr<proto::ZoneOffsets>> HandleZoneOffsets(proto::ZoneOffsetsRequest request) {
  CO_ASSIGN_OR_RETURN(const absl::TimeZone time_zone, LoadTimeZone(request.time_zone()));
  co_return ListZoneOffsets(time_zone);
}

}  // namespace waybill
