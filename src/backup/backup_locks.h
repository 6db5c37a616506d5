// The lock files with which a backup and a deletion exclude each other, and the steps of a backup
// that depend on them. Each side creates its file and then lists the directory, so at least one of
// them sees the other. Every function blocks, and is safe to repeat.
#pragma once

#include "backup/backup_directory.h"

namespace waybill {

// Takes over from the earlier backups that did not end, since a cluster runs one at a time. Fails
// with kUnavailable while a deletion holds its lock.
Status BeginBackup(const BackupDirectory& directory, const std::string& name);
Status CheckBackupLock(const BackupDirectory& directory, std::string_view name);
// Makes the backup visible, atomically and durably, unless it has lost its lock.
Status PublishDescriptor(const BackupDirectory& directory, const std::string& name,
                         std::string_view bytes, uint64_t nonce);
// Removes the lock and the staged files of the backup and of all earlier ones.
Status EndBackup(const BackupDirectory& directory, std::string_view name);

// Fails while another lock exists, unless should_break_locks. On success no backup that has not
// been published yet can be published before EndDeletion.
Status BeginDeletion(const BackupDirectory& directory, uint64_t nonce, bool should_break_locks);
Status CheckDeletionLock(const BackupDirectory& directory, uint64_t nonce);
Status EndDeletion(const BackupDirectory& directory, uint64_t nonce);

// The names of the lock files.
StatusOr<std::vector<std::string>> ListLocks(const BackupDirectory& directory);

}  // namespace waybill
