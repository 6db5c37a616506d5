#pragma once

#include "backup/backup_storage.h"

namespace waybill {

// Stores backups in a file system that the nodes share, past the page cache.
std::shared_ptr<BackupStorage> MakeDirectoryStorage(FileSystem& file_system);

}  // namespace waybill
