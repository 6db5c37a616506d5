// The retention cutoff at the start of a backup, as the name of an empty staged file. Comparing a
// manifest with it needs no clock, and works on any node and after a restart. Both functions block.
#pragma once

#include <optional>

#include "backup/backup_directory.h"

namespace waybill {

// Does nothing if a node has recorded a cutoff for the backup name.
Status RecordInitialCutoff(const BackupDirectory& directory, const std::string& name,
                           int64_t cutoff_us);

// The lowest recorded cutoff. There is none if no node was upgraded when the backup began.
StatusOr<std::optional<int64_t>> ReadInitialCutoff(const BackupDirectory& directory,
                                                   const std::string& name);

}  // namespace waybill
