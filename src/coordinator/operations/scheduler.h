#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/operations/layout.h"

namespace waybill {

struct OperationSchedule {
  // Alternatives, the most urgent first. Once one has taken effect, the others are outdated.
  std::vector<proto::TopologyCommand> commands;
  // The operations whose pending steps no longer lead to their goal.
  std::vector<uint64_t> outdated_operation_ids;
  // What each unfinished operation is doing or waiting for.
  std::map<uint64_t, std::string> activities;
};

// Derives what to do next from view alone. Operations take turns on a shard in the order of their
// ids, except that urgent ones do not wait.
OperationSchedule ScheduleOperations(const ClusterView& view, int64_t wall_time_us);

// The operation rolls back its moves in progress, and then ends as failed.
void FailOperation(proto::Operation& operation, std::string_view error);

// The command that gives an outdated operation the pending steps in plan, or makes it fail if plan
// is a refusal. A rebalance that needs no further step is done. nullopt if the operation should
// wait instead.
std::optional<proto::TopologyCommand> MakeReplanCommand(const Topology& topology,
                                                        const proto::Operation& operation,
                                                        const StatusOr<StepList>& plan,
                                                        int64_t wall_time_us);

}  // namespace waybill
