// Questions about operations and their steps that planning and scheduling share.
#pragma once

#include "coordinator/operations/cluster_view.h"
#include "manifest/operation_table.h"

namespace waybill {

struct ByteCounts {
  uint64_t copied_byte_count = 0;
  uint64_t remaining_byte_count = 0;
};

inline bool IsInProgress(const proto::OperationStep& step) {
  return step.is_started() && !step.is_done();
}
inline bool IsPending(const proto::OperationStep& step) {
  return !step.is_started() && !step.is_done();
}

// A replace or a drain.
bool DrainsNode(const proto::OperationSpec& spec);
// The same, or a rebuild.
bool EvacuatesNode(const proto::OperationSpec& spec);
// Whether spec restores the redundancy that a down node has cost. Its steps wait for no other
// operation, which the same node may be blocking.
bool IsUrgent(const ClusterView& view, const proto::OperationSpec& spec);
// Whether the node that spec evacuates, if any, still has replicas.
bool HasReplicasToEvacuate(const ClusterView& view, const proto::OperationSpec& spec);

// Whether operation is the rebuild of the node that spec drains or replaces.
bool SupersedesRebuild(const proto::OperationSpec& spec, const proto::Operation& operation);
// The spec of the running operation that supersedes operation, or null.
const proto::OperationSpec* FindRebuildSuccessor(const ClusterView& view,
                                                 const proto::Operation& operation);
// Whether a step in progress must be rolled back because its operation has ended. A superseded
// rebuild finishes the moves that suit its successor, which may be null.
bool IsStepRevoked(const ClusterView& view, const proto::Operation& operation,
                   const proto::OperationStep& step, const proto::OperationSpec* successor);

// The indexes of the present shards that step affects.
Range<size_t> GetShardIndexes(const Topology& topology, const proto::OperationStep& step);

// A command that is valid only for this topology and this version of operation.
proto::TopologyCommand MakeCommand(const Topology& topology, const proto::Operation& operation);

}  // namespace waybill
