// The erasures in a restore. It applies those of its directory to the rows that it restores, and
// stores them, but removes none of the target's own events.
#pragma once

#include "backup/task_context.h"

namespace waybill {

// Fails if this node sees fewer than min_count erasure records, a disputed one, or any in a cluster
// whose version has no erasures.
Task<Status> CheckErasureRecords(const BackupTaskContext& context,
                                 const proto::BackupDescriptor& descriptor, uint64_t min_count);

// The concatenated rows are erasures within hash_range that the directory has, and the cluster
// lacks. Fails if one covers a stored event, which a restore of the running backup would omit.
Task<Status> CheckNoEventIsCovered(const BackupTaskContext& context, HashRange hash_range,
                                   std::string rows);

// Returns the directory's erasures within hash_range, or null if it has none. With should_store, it
// first stores each of them that covers no stored event.
Task<StatusOr<std::shared_ptr<const ErasureSet>>> RestoreErasures(
    const BackupTaskContext& context, const proto::BackupDescriptor& descriptor,
    HashRange hash_range, bool should_store);

}  // namespace waybill
