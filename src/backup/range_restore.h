#pragma once

#include "backup/backup_catalog.h"
#include "backup/task_context.h"

namespace waybill {

// Inserts the backup's readable rows within the task's hash range, from the task's position on, and
// reports the files of the others. See journal/backup.md.
Task<Status> RestoreRange(const BackupTaskContext& context, LoadedBackup backup,
                          const proto::BackupTaskRequest& request);

}  // namespace waybill
