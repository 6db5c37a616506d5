#pragma once

#include <string>
#include <vector>

#include "backup/backup_directory.h"

namespace waybill {

struct DeletionOptions {
  std::vector<std::string> names;
  // Unless it is 0, names came from ListSurplusBackups, which is repeated under the lock.
  size_t kept_count = 0;
  bool should_break_locks = false;
  uint64_t nonce = 0;  // Random.
};

struct DeletionResult {
  std::vector<std::string> deleted_names;
  uint64_t removed_file_count = 0;
  uint64_t removed_byte_count = 0;
};

// The restorable backups that precede the kept_count latest ones with a descriptor. Fails if there
// are any and the latest lacks a file, because they may then have the only copy of its events.
// Blocks.
StatusOr<std::vector<std::string>> ListSurplusBackups(const BackupDirectory& directory,
                                                      size_t kept_count);

// Deletes backups, and then every part and manifest that no restorable backup refers to. Deletes
// nothing if a backup is running, or if one that would remain is unreadable. After a crash every
// listed backup is intact. Blocks.
StatusOr<DeletionResult> DeleteBackups(const BackupDirectory& directory,
                                       const DeletionOptions& options);

}  // namespace waybill
