#pragma once

#include <span>
#include <string>

#include "event/row.h"
#include "part/part_info.h"

namespace waybill {

struct PartIdentity {
  ClusterId cluster_id = 0;
  PartId id;
  HashRange hash_range;
  uint16_t format_version = 0;
};

// Encodes a short-lived insert part, for speed rather than size. rows must be non-empty, distinct,
// in row order and within identity.hash_range.
std::string EncodePart(const PartIdentity& identity, std::span<const RowView> rows);

}  // namespace waybill
