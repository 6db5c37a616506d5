// The order of ties, which are the rows of one shipment and time. See journal/order-stamps.md.
#pragma once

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

}  // namespace waybill
