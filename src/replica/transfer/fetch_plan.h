#pragma once

#include <vector>

#include "replica/state/shard_state.h"

namespace waybill {

// The order in which a replica fetches its missing parts. Performs no I/O.
struct FetchPlan {
  std::vector<PartId> live_parts;
  // The backlog of a replica that is seeding, or that lacks much.
  std::vector<PartId> bulk_parts;
};

// If the result has bulk parts, its cost is proportional to the parts of their days.
FetchPlan PlanFetches(const PartIndex::PartList& missing_parts, const ShardState& state,
                      const NodeContext& context, bool is_seeding);

}  // namespace waybill
