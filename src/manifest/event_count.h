#pragma once

#include "event/erasure.h"
#include "part/part_info.h"

namespace waybill {

// A merge gives erasures their own output, so only an insert part can count some as events.
inline uint64_t CountEvents(const PartInfo& part) {
  return part.time_range.first == kErasureTime ? 0 : part.row_count;
}

}  // namespace waybill
