// The order of ties, which are the rows of one shipment and time. See journal/order-stamps.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/version.h"
#include "event/row.h"

namespace waybill {

// Release 3 takes order versions from commit versions, never changes one, and exports ties in row
// order.
inline constexpr Feature kOrderStampFeature{"ordering equal times by the cluster's clock", 4};

inline bool IsTie(RowView left, RowView right) {
  return left.GetHash() == right.GetHash() && left.GetTime() == right.GetTime() &&
         left.GetShipmentId() == right.GetShipmentId();
}

// Order versions compare as signed integers.
constexpr bool IsLowerOrder(uint64_t left, uint64_t right) {
  return int64_t(left) < int64_t(right);
}

// Cluster version 4 assigns order versions from here on. Those of earlier versions are log indexes,
// and so are lower.
inline constexpr uint64_t kFirstClockOrder = uint64_t{1} << 62;

constexpr bool IsClockOrder(uint64_t version) { return !IsLowerOrder(version, kFirstClockOrder); }

// The clock is rounded down to a tick of 16 ms, which is within its error, and saves a part 14 bits
// for each row. The versions within a tick are consecutive.
inline constexpr int kOrderTickBits = 14;

// A rollback of the whole cluster reuses log indexes, but not times. A microsecond is shorter than
// it takes to store a tie, so no workload puts the versions ahead of the clock for long.
constexpr uint64_t ComputeClockOrder(int64_t wall_time_us) {
  const uint64_t time_us = std::clamp<int64_t>(wall_time_us, 0, kFirstClockOrder / 2);
  return kFirstClockOrder + (time_us >> kOrderTickBits << kOrderTickBits);
}

}  // namespace waybill
