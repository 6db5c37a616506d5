#pragma once

#include "backup/task_context.h"

namespace waybill {

// The parts of a manifest that hold, within a hash range, exactly the events of one version.
struct RangeSnapshot {
  LogIndex version = 0;
  PartIndex::PartList parts;
};

// The version is at least min_version, and otherwise as old as the merged parts allow: the later
// insert parts would be hundreds of small files. index must have reached min_version.
RangeSnapshot SelectSnapshot(const PartIndex& index, HashRange hash_range, LogIndex min_version);

// Copies the parts that the directory lacks from this node's replica, and writes the manifest of
// the task's hash range. It has every event that was acknowledged before this call. See
// journal/backup.md. It reads every part that it reuses, unless allows_sampling.
Task<Status> BackUpRange(const BackupTaskContext& context, bool allows_sampling);

// Records only the erasures of the task's hash range, in the directory of another cluster.
Task<Status> RecordRangeErasures(const BackupTaskContext& context);

}  // namespace waybill
