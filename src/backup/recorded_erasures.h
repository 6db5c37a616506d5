// The erasures that a backup directory has recorded. They belong to no backup, so no deletion
// removes them, and every restore applies them. Each descriptor lists the records, so that a
// missing one is noticed. All functions block.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "backup/backup_directory.h"
#include "common/bytes.h"

namespace waybill {

// A job holds about this many bytes of erasures, or those of one shipment.
inline constexpr size_t kMaxErasureSliceBytes = 16 * kMiB;

struct ErasureSlice {
  HashRange hash_range;
  std::string rows;  // Concatenated.
};

// Returns the erasures of parts within a prefix of hash_range, without those of kind kReorder.
StatusOr<ErasureSlice> ReadErasureSlice(std::span<const VisiblePart> parts, HashRange hash_range,
                                        size_t max_byte_count = kMaxErasureSliceBytes);
// The range to try after a slice of whole_range. It is empty after the last one.
HashRange GetNextSliceRange(HashRange slice_range, HashRange whole_range);

// For a prefix of hash_range, records those erasures in the parts of entries that the directory's
// own records lack. name is the running backup, which has copied or verified the parts. Returns
// that prefix, with the unexpired recorded erasures that the parts lack.
StatusOr<ErasureSlice> RecordErasures(const BackupDirectory& directory, std::string_view name,
                                      HashRange hash_range, std::span<const BackupEntry> entries,
                                      uint16_t format_version, uint64_t nonce);
// Records the concatenated rows of a cluster that does not own the directory. It takes no lock,
// because the owner may be running a backup.
Status RecordForeignErasures(const BackupDirectory& directory, std::string_view name,
                             std::string_view rows, uint16_t format_version, uint64_t nonce);
// The owner calls this before a backup reads the records, which shows that the cluster that has
// recorded foreign erasures has not replaced it.
Status DisputeForeignRecords(const BackupDirectory& directory);
// ListErasureRecords for the descriptor of the running backup name. Ends that backup and fails if a
// foreign record has arrived since its start.
StatusOr<std::vector<std::string>> ListCheckedRecords(const BackupDirectory& directory,
                                                      std::string_view name);
// Fails if the owner has been in use since a foreign record that descriptor does not list. A
// restore of that backup could then neither omit nor return the record's events safely.
Status CheckNoRecordIsDisputed(const BackupDirectory& directory,
                               const proto::BackupDescriptor& descriptor,
                               bool is_restored_into_owner);

// The names of the records that the directory has or has had, ascending.
StatusOr<std::vector<std::string>> ListErasureRecords(const BackupDirectory& directory);
// Returns false if the record is missing or damaged.
StatusOr<bool> HasIntactErasureRecord(const BackupDirectory& directory,
                                      const std::string& file_name);

// Divides hash_range for LoadErasures, by the size of the records.
StatusOr<std::vector<HashRange>> ListLoadSlices(const BackupDirectory& directory,
                                                HashRange hash_range,
                                                size_t max_byte_count = kMaxErasureSliceBytes);
// Returns the concatenated rows of the distinct erasures within hash_range: the recorded ones, and
// those in the readable parts of the backup name. Fails if a record that it needs is missing or
// damaged.
StatusOr<std::string> LoadErasures(const BackupDirectory& directory, std::string_view name,
                                   const proto::BackupDescriptor& descriptor, HashRange hash_range);

// Returns an error for each record that a restore of descriptor needs, and cannot read.
std::vector<Status> VerifyRecordedErasures(const BackupDirectory& directory,
                                           const proto::BackupDescriptor& descriptor);

}  // namespace waybill
