#pragma once

#include <optional>
#include <vector>

#include "gateway/router.h"
#include "repair/quarantine_ties.h"
#include "repair/tie_order.h"
#include "replica/node_context.h"

namespace waybill {

// Gives the rows of a quarantine entry their order versions in this cluster, as RestoreOrder does
// for a backup. The entries of the same source cluster, on all nodes, stand in for the backup.
class QuarantineOrder {
 public:
  QuarantineOrder(NodeContext& context, Router& router, bool allows_reordering)
      : context_(context),
        router_(router),
        allows_reordering_(allows_reordering),
        client_(router) {}

  // source_id is empty if it is unknown. Leaves rows unchanged if it fails.
  Task<Status> ImportRows(std::optional<ClusterId> source_id, ReinsertedRows& rows);
  // Fails if ImportRows has removed rows, because they would or might be out of order.
  Status CheckNoRowIsOmitted() const;

 private:
  Task<StatusOr<std::vector<TieGroup>>> ListGroups(const ReinsertedRows& rows, RowOrigin origin);
  Task<Status> CompleteGroups(std::optional<ClusterId> source_id, std::vector<TieGroup>& groups);
  void RemoveUncertainRows(const std::vector<TieGroup>& groups, ReinsertedRows& rows);

  NodeContext& context_;
  Router& router_;
  const bool allows_reordering_;
  QuarantinedTieClient client_;
  uint64_t unordered_count_ = 0;
  uint64_t uncertain_count_ = 0;
};

}  // namespace waybill
