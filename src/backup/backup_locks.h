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
// Also true while the release of the lock is unfinished.
StatusOr<bool> HasBackupLock(const BackupDirectory& directory, std::string_view name);
// Publishes a finished file, unless the backup has lost its lock. Whoever removes the lock then
// discards the staged files, so a caller that is paused at any point publishes nothing afterwards.
Status PublishStagedFile(const BackupDirectory& directory, std::string_view name, StagedFile& file);
// Returns a finished file of bytes, whose target is path.
StatusOr<std::unique_ptr<StagedFile>> StageRecord(const BackupDirectory& directory,
                                                  std::string_view name, const std::string& path,
                                                  std::string_view bytes, uint64_t nonce);
// Stages bytes, and publishes them as path. The caller syncs its directory.
Status PublishRecord(const BackupDirectory& directory, std::string_view name,
                     const std::string& path, std::string_view bytes, uint64_t nonce);
// First makes the names of the manifest's parts durable. Returns the checksum of the file.
StatusOr<uint64_t> PublishManifest(const BackupDirectory& directory, std::string_view name,
                                   const proto::BackupManifest& manifest, uint16_t format_version,
                                   uint64_t nonce);
// Makes the backup visible, atomically and durably, unless it has lost its lock.
Status PublishDescriptor(const BackupDirectory& directory, const std::string& name,
                         std::string_view bytes, uint64_t nonce);
// Removes the lock and the staged files of the backup and of all earlier ones.
Status EndBackup(const BackupDirectory& directory, std::string_view name);

// Records that the cluster's backups use part generations, so that a deletion may break any lock.
Status WriteFinalizeMarker(const BackupDirectory& directory);
// Fails while another lock exists, unless should_break_locks. On success no backup that has not
// been published yet can be published before EndDeletion.
Status BeginDeletion(const BackupDirectory& directory, uint64_t nonce, bool should_break_locks);
// Keeps the manifests of names from passing for backups with a lost descriptor, until
// RemoveReleaseMarkers or the next release of locks.
Status CreateReleaseMarkers(const BackupDirectory& directory, std::span<const std::string> names);
Status RemoveReleaseMarkers(const BackupDirectory& directory, std::span<const std::string> names);
// Removes those of paths that exist, unless the deletion has lost its lock.
Status RemoveFilesUnderLock(const BackupDirectory& directory, uint64_t nonce,
                            std::span<const std::string> paths);
Status EndDeletion(const BackupDirectory& directory, uint64_t nonce);

// The names of the lock files.
StatusOr<std::vector<std::string>> ListLocks(const BackupDirectory& directory);

}  // namespace waybill
