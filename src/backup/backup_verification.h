#pragma once

#include <functional>

#include "backup/backup_directory.h"
#include "runtime/worker_pool.h"

namespace waybill {

struct BackupVerification {
  proto::BackupTotals totals;
  uint64_t checked_part_count = 0;
  uint64_t checked_byte_count = 0;
  // One for each missing or damaged file, which it names.
  std::vector<Status> errors;
};

// Reads every byte of the backup from the disk, and checks it against the checksum chain that ends
// in the descriptor. Fails if LoadBackup does, and at an access error. Calls on_progress after
// each part.
Task<StatusOr<BackupVerification>> VerifyBackup(
    WorkerPool& workers, BackupDirectory directory, std::string name,
    std::function<void(const BackupVerification&)> on_progress);

}  // namespace waybill
