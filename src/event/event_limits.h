#pragma once

#include "common/bytes.h"

namespace waybill {

// Each size limit applies both to the text and to the rows that it encodes.
inline constexpr size_t kMaxEventSize = 1 * kMiB;
inline constexpr size_t kMaxBatchSize = 64 * kMiB;
// The event's own object is the first level.
inline constexpr int kMaxNestingDepth = 64;
inline constexpr size_t kMaxRejectedEvents = 10'000;

}  // namespace waybill
