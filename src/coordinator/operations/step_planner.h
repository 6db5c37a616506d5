#pragma once

#include "coordinator/operations/layout.h"

namespace waybill {

// The layout for which the operation with operation_id is planned, or a new one if that is 0: the
// present one after the steps that precede the operation's own. A new operation avoids every node
// that is down, and a running one only those that are lost.
Layout ProjectLayout(const ClusterView& view, const proto::OperationSpec& spec,
                     uint64_t operation_id);

// Returns the steps that reach the goal of spec from layout, or kInvalidArgument with the reason
// why there are none. Performs no I/O, and may run on any thread.
StatusOr<StepList> PlanSteps(const proto::OperationSpec& spec, Layout layout);

}  // namespace waybill
