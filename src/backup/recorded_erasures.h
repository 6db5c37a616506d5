// The erasures that a backup directory has recorded. They belong to no backup, so no deletion
// removes them, and every restore applies them. Each descriptor lists the records, so that a
// missing one is noticed. All functions block.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "backup/backup_directory.h"

namespace waybill {

// Records those erasures in the parts of entries that the directory lacks. name is the running
// backup, which has copied or verified the parts. Returns the concatenated rows of the unexpired
// recorded erasures within hash_range that the parts lack.
StatusOr<std::string> RecordErasures(const BackupDirectory& directory, std::string_view name,
                                     HashRange hash_range, std::span<const BackupEntry> entries,
                                     uint16_t format_version, uint64_t nonce);
// Records the concatenated rows of a cluster that does not own the directory. It takes no lock,
// because the owner may be running a backup.
Status RecordForeignErasures(const BackupDirectory& directory, std::string_view name,
                             std::string_view rows, uint16_t format_version, uint64_t nonce);
// The owner calls this in a backup, which shows that the cluster that has recorded foreign erasures
// has not replaced it. Returns whether it has found a record that it had not disputed before.
StatusOr<bool> DisputeForeignRecords(const BackupDirectory& directory);
// Fails if the owner has been in use since a foreign record that descriptor does not list. A
// restore of that backup could then neither omit nor return the record's events safely.
Status CheckNoRecordIsDisputed(const BackupDirectory& directory,
                               const proto::BackupDescriptor& descriptor,
                               bool is_restored_into_owner);
// Appends the erasures of part to rows, without those of kind kReorder.
Status AppendPartErasures(const VisiblePart& part, std::string& rows);

// The names of the records that the directory has or has had, ascending.
StatusOr<std::vector<std::string>> ListErasureRecords(const BackupDirectory& directory);
// Returns false if the record is missing or damaged.
StatusOr<bool> HasIntactErasureRecord(const BackupDirectory& directory,
                                      const std::string& file_name);

// Returns the concatenated rows of the distinct erasures within hash_range: the recorded ones, and
// those in the readable parts of the backup name. Fails if a record that it needs is missing or
// damaged.
StatusOr<std::string> LoadErasures(const BackupDirectory& directory, std::string_view name,
                                   const proto::BackupDescriptor& descriptor, HashRange hash_range);

// Returns an error for each record that a restore of descriptor needs, and cannot read.
std::vector<Status> VerifyRecordedErasures(const BackupDirectory& directory,
                                           const proto::BackupDescriptor& descriptor);

}  // namespace waybill
