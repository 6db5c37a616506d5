// The checks that a coordinator makes before it changes the retention.
#pragma once

#include <string>

#include "manifest/topology.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// Empty if plan deletes no event at once.
std::string MakeDeletionWarning(const proto::RetentionPlan& plan);

// Fails with kResourceExhausted if plan raises the cutoff during a recovery. Its counts then lack
// the events that await their reinsertion.
Status CheckCountsAreComplete(const Topology& topology, const proto::RetentionPlan& plan);

// Whether operation is a backup that has yet to copy some events.
bool IsCopyingBackup(const proto::Operation& operation);
// Fails with kInvalidArgument if plan deletes events that operation has yet to copy.
Status CheckBackupConflict(const proto::RetentionPlan& plan, const proto::Operation& operation);

}  // namespace waybill
