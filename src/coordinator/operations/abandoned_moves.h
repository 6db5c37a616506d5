// A move whose source is lost may end with a replica on both of its nodes, since a rollback must
// not wait for a lost node. If no rebuild removes one of them, an operation of its own does.
#pragma once

#include <vector>

#include "coordinator/operations/cluster_view.h"

namespace waybill {

// Call it when step is rolled back without a further change of its shard.
void RecordAbandonedMove(const ClusterView& view, const proto::OperationStep& step,
                         proto::Operation& operation);

// The removals that the shards of abandoned moves can afford now.
std::vector<proto::OperationSpec> ListSurplusRemovals(const ClusterView& view);

}  // namespace waybill
