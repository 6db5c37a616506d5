#pragma once

#include <span>
#include <vector>

#include "part/part.h"

namespace waybill {

// A lower order version for the stored row with this hash, time and digest.
struct OrderChange {
  uint64_t hash = 0;
  int64_t time_us = 0;
  uint64_t row_digest = 0;
  uint64_t order_version = 0;
};

// Immutable, so any thread may use it.
class OrderChanges {
 public:
  // Of several changes for one row, the lowest applies.
  explicit OrderChanges(std::vector<OrderChange> changes);

  // The hull of the changes within both ranges. Empty if there are none.
  HashRange FindHashRange(HashRange hash_range, TimeRange time_range) const;
  // The stamp of row after the changes, which never raise an order version.
  RowStamp ComputeStamp(const StampedRow& row) const;
  // Whether they change a visible row of part that is not below cutoff_us. Blocks.
  StatusOr<bool> AffectsPart(const VisiblePart& part, int64_t cutoff_us) const;

 private:
  std::vector<OrderChange> changes_;
};

}  // namespace waybill
