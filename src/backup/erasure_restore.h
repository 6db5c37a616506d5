// The erasures in a restore. It applies those of its directory to the rows that it restores, and
// stores them, but removes none of the target's own events.
#pragma once

#include <functional>

#include "backup/task_context.h"
#include "repair/reinserted_rows.h"

namespace waybill {

using ErasureWriter = std::function<Task<Status>(ReinsertedRows rows)>;

// Returns the directory's erasures within hash_range, or null if it has none. Unless write_rows is
// null, it gets each of them that covers no stored event.
Task<StatusOr<std::shared_ptr<const ErasureSet>>> RestoreErasures(
    const BackupTaskContext& context, const proto::BackupDescriptor& descriptor,
    HashRange hash_range, ErasureWriter write_rows);

}  // namespace waybill
