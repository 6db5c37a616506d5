// The checks on what an operator asks for. A refusal is kInvalidArgument or kNotFound.
#pragma once

#include "coordinator/operations/layout.h"

namespace waybill {

// Checks that spec has exactly the fields of its kind.
Status CheckSpecFields(const proto::OperationSpec& spec);

// Returns the operation with request_id, or else an unfinished one with this spec, or else null.
StatusOr<const proto::Operation*> FindRepeatedOperation(const OperationMap& operations,
                                                        uint64_t request_id,
                                                        const proto::OperationSpec& spec);

// A new operation without steps, and the changes that take effect with it. The operation is done
// if it needs no plan.
StatusOr<proto::TopologyCommand> AdmitOperation(const ClusterView& view,
                                                const proto::OperationSpec& spec,
                                                int64_t wall_time_us);
// Completes the running operation of AdmitOperation. Without steps, it may be done at once.
void AddPlan(const StepList& steps, bool has_replicas_to_evacuate, proto::Operation& operation);

}  // namespace waybill
