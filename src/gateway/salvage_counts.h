// Combines the counts of the nodes' salvage jobs into lower bounds.
#pragma once

#include <algorithm>
#include <cstdint>

namespace waybill {

struct SalvageCounts {
  uint64_t inserted_count = 0;
  uint64_t unconfirmed_count = 0;  // Of inserted_count: from copies that may not have committed.
  // Of the best copy of each lost part. An interrupted command or another copy may have inserted
  // these rows, so they may or may not be among the two others.
  uint64_t readable_count = 0;

  uint64_t CountSalvagedRows() const { return std::max(inserted_count, readable_count); }
  // Of CountSalvagedRows: those that are not proven to be rows of the lost parts.
  uint64_t CountUnconfirmedRows() const {
    return CountSalvagedRows() - std::max(inserted_count - unconfirmed_count, readable_count);
  }
};

}  // namespace waybill
