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
  QuarantineOrder(NodeContext& context, Router& router) : context_(context), router_(router) {}

  // Leaves rows unchanged if it fails.
  Task<Status> ImportRows(ClusterId source_id, ReinsertedRows& rows);

 private:
  using PartList = std::vector<std::shared_ptr<const Part>>;

  Task<StatusOr<PartList>> OpenQuarantinedParts();

  NodeContext& context_;
  Router& router_;
  std::optional<PartList> parts_;  // Opened on first use.
};

}  // namespace waybill
