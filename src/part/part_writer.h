#pragma once

#include <span>
#include <string>

#include "common/version.h"
#include "event/row.h"
#include "part/part_info.h"

namespace waybill {

struct PartIdentity {
  ClusterId cluster_id = 0;
  PartId id;
  HashRange hash_range;
  PartFormat format_version;
  uint64_t commit_version = 0;  // Of the new rows of an insert part.
};

// Encodes a short-lived insert part, for speed rather than size. rows must be non-empty, distinct,
// in row order and within identity.hash_range. Each list of versions has an element for each row,
// or is empty if all equal identity.commit_version. Format 1 discards the versions.
std::string EncodePart(const PartIdentity& identity, std::span<const RowView> rows,
                       std::span<const uint64_t> order_versions = {},
                       std::span<const uint64_t> commit_versions = {});

}  // namespace waybill
