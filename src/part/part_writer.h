#pragma once

#include <span>
#include <string>

#include "common/version.h"
#include "event/row.h"
#include "part/part_info.h"
#include "part/row_stamp.h"

namespace waybill {

struct PartIdentity {
  ClusterId cluster_id = 0;
  PartId id;
  HashRange hash_range;
  PartFormat format_version;
  // What PartSalvager lets the rows of an insert part inherit, as it knows no commit version.
  uint64_t provisional_order_version = 0;
};

// Encodes a short-lived insert part, for speed rather than size. rows must be non-empty, distinct,
// in row order and within identity.hash_range. The rows inherit the stamp that a reader supplies.
// order_versions is empty, or has each row's order version or kInheritedVersion. Format 1 discards
// it.
std::string EncodePart(const PartIdentity& identity, std::span<const RowView> rows,
                       std::span<const uint64_t> order_versions = {});

}  // namespace waybill
