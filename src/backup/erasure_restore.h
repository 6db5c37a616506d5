// The erasures in a restore. It applies those of its directory to the rows that it restores, and
// stores them, but removes none of the target's own events.
#pragma once

#include "backup/task_context.h"

namespace waybill {

// Fails if the directory has erasures, and the cluster's version has none.
Task<Status> CheckErasureSupport(const BackupTaskContext& context);

// Returns the directory's erasures within hash_range, or null if it has none. With should_store, it
// first stores each of them that covers no stored event.
Task<StatusOr<std::shared_ptr<const ErasureSet>>> RestoreErasures(
    const BackupTaskContext& context, const proto::BackupDescriptor& descriptor,
    HashRange hash_range, bool should_store);

}  // namespace waybill
