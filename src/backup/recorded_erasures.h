// The erasures that a backup directory has recorded. They belong to no backup, so no deletion
// removes them, and every restore applies them. All functions block.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "backup/backup_directory.h"

namespace waybill {

// Records those erasures in the parts of entries that the directory lacks. name is the running
// backup, which has copied the parts.
Status RecordErasures(const BackupDirectory& directory, std::string_view name,
                      std::span<const BackupEntry> entries, uint16_t format_version,
                      uint64_t nonce);

// Returns the concatenated rows of the distinct erasures within hash_range: the recorded ones, and
// those in the readable parts of the backup name. Fails if a file of recorded ones is damaged.
StatusOr<std::string> LoadErasures(const BackupDirectory& directory, std::string_view name,
                                   const proto::BackupDescriptor& descriptor, HashRange hash_range);

// Returns an error for each damaged file of recorded erasures.
std::vector<Status> VerifyRecordedErasures(const BackupDirectory& directory);

}  // namespace waybill
