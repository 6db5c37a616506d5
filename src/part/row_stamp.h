// The versions that a part stores beside each row, outside its identity, digest and order.
#pragma once

#include <cstdint>

#include "event/row.h"

namespace waybill {

// A row that was first stored in part format 1 has {0, 0}.
struct RowStamp {
  uint64_t commit_version = 0;  // The position in commit order.
  uint64_t order_version = 0;   // Orders the rows of one shipment and time.

  // Summed modulo 2^64, it gives a digest of which row has which stamp. It is zero for {0, 0}.
  uint64_t ComputeDigest(uint64_t row_digest) const {
    return (row_digest | 1) * (commit_version * 0x9e37'79b9'7f4a'7c15 + order_version);
  }
  bool operator==(const RowStamp&) const = default;
};

// Comparisons ignore the stamp.
struct StampedRow : RowView {
  RowStamp stamp;
};

}  // namespace waybill
