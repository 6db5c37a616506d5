#pragma once

#include <vector>

#include "replica/state/shard_state.h"

namespace waybill {

struct ReconciliationPlan {
  // The missing parts, most stable first, because a young part may be merged away meanwhile.
  std::vector<const LivePart*> parts_to_fetch;
  std::vector<PartId> parts_to_delete;
  std::vector<std::pair<PartId, QuarantineReason>> parts_to_quarantine;
  // Whether the replica holds the manifest as of its registration, or what replaced it, apart from
  // the parts that no reachable replica can supply.
  bool is_caught_up = true;
};

// Compares the manifest with the local parts. Performs no I/O, and its cost does not depend on the
// number of parts that are already in order. incarnation is this process's.
ReconciliationPlan PlanReconciliation(const ShardState& state, const Topology& topology,
                                      LogIndex incarnation);

}  // namespace waybill
