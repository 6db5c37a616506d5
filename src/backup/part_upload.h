#pragma once

#include "backup/task_context.h"

namespace waybill {

// Whether the backup directory has the part. Reads and verifies every byte, paced and past the page
// cache.
Task<StatusOr<bool>> HasIntactPart(const BackupTaskContext& context, BackupPart file);

// Copies a part of this node to the backup directory, paced and past both page caches. Its file
// gets its name only once every byte is verified and synced. Calls on_chunk with the size of each
// written chunk. If the node's copy is damaged or unreadable, it reports that to the replica and
// fails with kUnavailable.
Task<Status> UploadPart(const BackupTaskContext& context, std::shared_ptr<const Part> part,
                        uint64_t generation, std::function<void(uint64_t)> on_chunk);

}  // namespace waybill
