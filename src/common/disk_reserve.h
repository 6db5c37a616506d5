#pragma once

#include <algorithm>

#include "common/bytes.h"

namespace waybill {

// The free space below which a node refuses new insert parts. It follows the node's data, because
// so does the size of its merges.
constexpr uint64_t ComputeReserveBytes(uint64_t stored_bytes) {
  // Holds an insert merge.
  constexpr uint64_t kMinReserveBytes = 16 * kMiB;
  // Holds the largest merge, of eight parts of twice the target size, and smaller ones beside it.
  constexpr uint64_t kMaxReserveBytes = 4096 * kMiB;
  constexpr uint64_t kStoredBytesPerReserveByte = 4;
  return std::clamp(stored_bytes / kStoredBytesPerReserveByte, kMinReserveBytes, kMaxReserveBytes);
}

// Indexes and restores leave this much above the reserve, so that no write is refused for them.
constexpr uint64_t ComputeMarginBytes(uint64_t stored_bytes) {
  // More than a node writes between two measurements.
  constexpr uint64_t kMinMarginBytes = 64 * kMiB;
  return std::max(ComputeReserveBytes(stored_bytes), kMinMarginBytes);
}

}  // namespace waybill
