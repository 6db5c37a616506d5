// One page of the change feed. It blocks, so it runs on a worker thread. See
// journal/change-feed.md.
#pragma once

#include <optional>

#include "proto/changes.pb.h"
#include "query/scan.h"
#include "rpc/methods.h"

namespace waybill {

inline constexpr Feature kChangeFeedFeature{"the change feed", 4};
inline constexpr Method<proto::ChangesRequest, proto::ChangesResponse> kChangesMethod{
    .id = 880, .request_class = RequestClass::kBulk};

struct ChangeScan {
  RangeScan rows;  // Its time_range does not apply to the rows that are erasures.
  VersionRange commit_versions;
  std::optional<proto::ChangeKey> after;  // Within the first hash.
  size_t max_row_count = 1;
  size_t max_byte_count = 0;  // A page that exceeds it has one row.
};

struct ChangePage {
  std::string rows;
  std::vector<uint64_t> order_versions;
  // The next scan's first hash. Absent if this one has reached the end of its hash range.
  std::optional<uint64_t> next_hash;
  std::optional<proto::ChangeKey> next_after;
  // A restore has moved a row across ChangeScan::after. The other members are then undefined.
  bool has_crossed_tie = false;
};

// Returns rows by hash, then commit version, and then as a timeline does. It may end without any.
StatusOr<ChangePage> ReadChangePage(const ChangeScan& scan, PartId& failed_part);

}  // namespace waybill
