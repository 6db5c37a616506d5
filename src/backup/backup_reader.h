#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "backup/backup_directory.h"
#include "backup/backup_part_reader.h"
#include "backup/restore_selection.h"
#include "repair/reinserted_rows.h"

namespace waybill {

using EntryPredicate = std::function<bool(const ManifestEntry&)>;

struct RestoreBatch {
  ReinsertedRows rows;
  // Those that should_attach has selected. They are not read, and position follows them. Their
  // visible ranges are within the reader's.
  std::vector<BackupEntry> entries;
  // Set if the batch ends with a part: a reader that starts here continues after it.
  std::optional<proto::RestorePosition> position;
  bool is_last = false;
  // One for each damaged or missing file, some or all of whose rows were skipped.
  std::vector<Status> file_errors;
};

struct RestoreBatchLimits {
  size_t byte_count = 0;  // A batch exceeds it by one block at most.
  // Ends the batch at the end of a part, so that it has a position.
  bool should_end_with_part = false;
  EntryPredicate should_attach;  // May be null.
};

// Reads the selected rows that a backup has within a hash range, past the page cache, and verifies
// each block. Blocking; one thread at a time may use it.
class BackupReader {
 public:
  BackupReader(BackupDirectory directory, std::string name, proto::BackupDescriptor descriptor,
               HashRange hash_range, proto::RestorePosition position,
               RestoreSelection selection = {});

  StatusOr<RestoreBatch> ReadBatch(const RestoreBatchLimits& limits);
  // Returns the parts from the reader's position on of which the backup has every row, also outside
  // the hash range. It leaves the reader at the end, and skips damaged manifests.
  StatusOr<std::vector<PartInfo>> ListWholeParts();
  // The next batches have the rows of entries, and no position before their end.
  void ReturnEntries(const std::vector<BackupEntry>& entries) {
    returned_entries_.insert(returned_entries_.end(), entries.begin(), entries.end());
  }

 private:
  // Returns the entry at position_, after skipping those without a selected row, or nothing at the
  // end.
  StatusOr<std::optional<BackupEntry>> FindNextEntry(std::vector<Status>& file_errors);
  // Leaves part_ empty if the batch should end.
  Status OpenNextPart(const RestoreBatchLimits& limits, RestoreBatch& batch);

  const BackupDirectory directory_;
  const std::string name_;
  const proto::BackupDescriptor descriptor_;
  const HashRange hash_range_;
  const RestoreSelection selection_;
  proto::RestorePosition position_;  // Of the next part to open.
  std::optional<proto::BackupManifest> manifest_;
  std::deque<BackupEntry> returned_entries_;
  std::optional<BackupPartReader> part_;
  int64_t cutoff_us_ = kNoCutoff;  // Of part_.
};

}  // namespace waybill
