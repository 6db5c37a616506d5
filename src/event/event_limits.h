#pragma once

#include "common/bytes.h"

namespace waybill {

// Each size limit applies both to the text and to the rows that it encodes.
inline constexpr size_t kMaxEventSize = 1 * kMiB;
// The exception, for the exact text that an export gives and for a row of marked CSV. A byte of a
// row takes at most 6 there, as in \u001d, and the rest has a small bounded size.
inline constexpr size_t kMaxExportedEventSize = 6 * kMaxEventSize + kKiB;
inline constexpr size_t kMaxBatchSize = 64 * kMiB;
// The event's own object is the first level.
inline constexpr int kMaxNestingDepth = 64;
inline constexpr size_t kMaxRejectedEvents = 10'000;
// Of a request body, as in RFC 9659.
inline constexpr size_t kMaxZstdWindowSize = 8 * kMiB;

}  // namespace waybill
