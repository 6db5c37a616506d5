#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/router.h"
#include "repair/reinserted_rows.h"
#include "replica/node_context.h"

namespace waybill {

// Gives the rows of another cluster's quarantine entry their order versions in this one, as
// RestoreOrder does for a backup. That cluster's other entries on this node stand in for the
// backup.
class QuarantineOrder {
 public:
  QuarantineOrder(NodeContext& context, Router& router, bool allows_reordering)
      : context_(context), router_(router), allows_reordering_(allows_reordering) {}

  // Leaves rows unchanged if it fails.
  Task<Status> ImportRows(ClusterId source_id, ReinsertedRows& rows);
  // Of the rows that ImportRows has removed, because they would be out of order.
  uint64_t GetOmittedCount() const { return omitted_count_; }

 private:
  using PartList = std::vector<std::shared_ptr<const Part>>;

  Task<StatusOr<PartList>> OpenQuarantinedParts();

  NodeContext& context_;
  Router& router_;
  const bool allows_reordering_;
  uint64_t omitted_count_ = 0;
  std::optional<PartList> parts_;  // Opened on first use.
};

}  // namespace waybill
