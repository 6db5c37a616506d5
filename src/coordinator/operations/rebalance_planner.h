#pragma once

#include <vector>

#include "coordinator/operations/layout.h"

namespace waybill {

// A cluster is even if each node's load is within this fraction of its target.
inline constexpr double kEvenLoadTolerance = 0.10;
// Keeps the operation within OperationTable::kMaxOperationSize. The operation plans the rest
// afterwards.
inline constexpr size_t kMaxRebalanceStepCount = 3500;

// The load of each node, by id, in the most even layout that the racks allow. It is the mean unless
// a rack has too many or too few nodes for that. A node that accepts no replicas keeps its load.
std::vector<double> ComputeTargetLoads(const Layout& layout);

// Spreads each shard over the racks and brings each node close to its target load, by moves and,
// where those do not suffice, by splits. The splits come first. An even cluster gets no steps.
StepList PlanRebalance(const Layout& layout);

}  // namespace waybill
