// Reads a data directory's parts at start-up.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "storage/part_files.h"

namespace waybill {

// Of a file whose attributes cannot be read.
inline constexpr uint64_t kUnknownFileSize = UINT64_MAX;

struct RecoveredRecord {
  std::shared_ptr<const Part> part;
  uint64_t offset = 0;
};

struct RecoveredSegment {
  uint64_t generation = 0;
  std::shared_ptr<File> handle;  // Of OpenMode::kPath.
  uint64_t size = 0;
  bool is_reusable = false;  // It shows no damage, and has the header of a new segment.
  // The id of every record, including rejected ones and the duplicates of records and of files.
  std::vector<PartId> part_ids;
  // The parts of which this segment has the copy to use.
  std::vector<RecoveredRecord> parts;
  // The segment must be kept until these are complete.
  std::vector<QuarantineRequest> rejected_records;
  // As in FindDamagedHeaders. Only a manifest shows whether they are damaged or obsolete.
  std::vector<QuarantineRequest> ambiguous_records;
};

// Each part id appears once, in file_sizes or in the parts of one segment.
struct RecoveredStore {
  // Covers the store's directories, from before they were read.
  std::shared_ptr<PathGuard> guard = std::make_shared<PathGuard>();
  absl::btree_map<PartId, uint64_t> file_sizes;
  std::set<PartId> relocated_ids;  // Of the files with the name of FormatRelocatedPartFileName.
  std::vector<RecoveredSegment> segments;
  std::vector<QuarantineRequest> rejected_files;
  std::vector<QuarantineEntry> quarantine_entries;
  // The sizes of the files of interrupted downloads.
  absl::btree_map<PartId, uint64_t> partial_files;
};

// Creates missing directories, syncs what it finds and removes staged files other than partial
// ones. With replaces_unreadable_files, it replaces a segment that has an I/O error with its
// readable blocks and quarantines the original, instead of failing with kUnavailable. It changes
// nothing else. Opens a part file only if a segment has a record of the same id. Blocks.
StatusOr<RecoveredStore> RecoverStore(FileSystem& file_system, const std::string& data_directory,
                                      ClusterId cluster_id, FormatVersions formats,
                                      int64_t wall_time_us, bool replaces_unreadable_files);

// The ids of the part files and of the segments' records. Changes nothing. Blocks.
StatusOr<std::set<PartId>> ListStoredPartIds(FileSystem& file_system,
                                             const std::string& data_directory);

}  // namespace waybill
