#pragma once

#include <cstdint>

#include "common/status.h"

namespace waybill {

// Of a restore that has omitted row_count rows of another cluster, to keep the order of equal
// times.
inline Status MakeReorderingError(uint64_t row_count) {
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} events were omitted, because they cannot keep their order among stored "
                   "events with the same shipment and time; to insert them out of order, repeat "
                   "the restore with --allow-reordering",
                   row_count);
}

}  // namespace waybill
