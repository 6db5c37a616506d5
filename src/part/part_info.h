#pragma once

#include <cstdint>

#include "common/ids.h"
#include "common/range.h"

namespace waybill {

// What a part says about itself, and what its manifest entry repeats.
struct PartInfo {
  PartId id;
  HashRange hash_range;  // The slice that the part was written for; it contains every row.
  TimeRange time_range;  // The earliest and the latest event time.
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;    // The root of the checksum chain that covers every byte.
  uint64_t row_digest = 0;  // The sum of RowView::ComputeDigest over the rows.
  uint16_t format_version = 0;

  // Whether every event is below cutoff_us.
  bool IsExpired(int64_t cutoff_us) const { return time_range.last < cutoff_us; }

  bool operator==(const PartInfo&) const = default;
};

struct PartDescription {
  ClusterId cluster_id = 0;
  PartInfo info;

  bool operator==(const PartDescription&) const = default;
};

// The row count and the order-independent digest of a set of rows.
struct RowSummary {
  uint64_t row_count = 0;
  uint64_t row_digest = 0;

  RowSummary& operator+=(RowSummary other) {
    row_count += other.row_count;
    row_digest += other.row_digest;
    return *this;
  }
  bool operator==(const RowSummary&) const = default;
};

}  // namespace waybill
