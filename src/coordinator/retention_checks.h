// The checks of a retention change that the coordinator makes, and that a gateway repeats while the
// appending coordinator may run an older release.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "manifest/topology.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// Empty if plan deletes no event at once.
std::string MakeDeletionWarning(const proto::RetentionPlan& plan);

// More than half of the nodes, apart from those that are drained, empty and down.
size_t ComputeMajoritySize(const Topology& topology,
                           absl::FunctionRef<bool(const proto::Process&)> is_up);
// The kResourceExhausted for report_count < majority_size.
Status MakeMissingClocksError(size_t majority_size, size_t report_count);

// Fails with kResourceExhausted if plan raises the cutoff during a recovery. Its counts then lack
// the events that await their reinsertion.
Status CheckCountsAreComplete(const Topology& topology, const proto::RetentionPlan& plan);

// Whether operation is a backup that has yet to copy some events.
bool IsCopyingBackup(const proto::Operation& operation);
// Fails with kInvalidArgument if plan deletes events that operation has yet to copy.
Status CheckBackupConflict(const proto::RetentionPlan& plan, const proto::Operation& operation);

// Whether majority_size nodes have reached the lower median of running_count clocks, which is the
// time that an appender of release 1 or 2 uses.
bool IsRunningMedianSafe(size_t running_count, size_t majority_size);

}  // namespace waybill
