#pragma once

#include "backup/task_context.h"

namespace waybill {

// Inserts the backup's rows within the task's hash range, from the task's position on. See
// journal/backup.md.
Task<Status> RestoreRange(const BackupTaskContext& context, proto::BackupDescriptor descriptor);

}  // namespace waybill
