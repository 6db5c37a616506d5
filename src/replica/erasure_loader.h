#pragma once

#include "replica/transfer/reconciler.h"

namespace waybill {

// Reads the erasures of each part file into the replica's ErasureIndex. It never returns.
Task<> LoadErasureRuns(NodeContext& context, ShardState& state, Reconciler& reconciler);

}  // namespace waybill
