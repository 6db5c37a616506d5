#pragma once

#include "common/bytes.h"

namespace waybill {

// Each size limit applies both to the text and to the rows that it encodes.
inline constexpr size_t kMaxEventSize = 1 * kMiB;
// The exception, for the exact text that an export gives. Its strings are no longer than in the
// original text, its extra fields are within the row, and the rest has a small bounded size.
inline constexpr size_t kMaxExportedEventSize = 2 * kMaxEventSize + kKiB;
inline constexpr size_t kMaxBatchSize = 64 * kMiB;
// The event's own object is the first level.
inline constexpr int kMaxNestingDepth = 64;
inline constexpr size_t kMaxRejectedEvents = 10'000;
// Of a request body, as in RFC 9659.
inline constexpr size_t kMaxZstdWindowSize = 8 * kMiB;

}  // namespace waybill
