#pragma once

#include <optional>

#include "backup/backup_directory.h"
#include "backup/backup_part_reader.h"
#include "repair/reinserted_rows.h"

namespace waybill {

struct RestoreBatch {
  ReinsertedRows rows;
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
};

// Reads the rows that a backup has within a hash range, past the page cache, and verifies each
// block. Blocking; one thread at a time may use it.
class BackupReader {
 public:
  BackupReader(BackupDirectory directory, std::string name, proto::BackupDescriptor descriptor,
               HashRange hash_range, proto::RestorePosition position);

  StatusOr<RestoreBatch> ReadBatch(const RestoreBatchLimits& limits);

 private:
  // Leaves part_ empty at the end of the backup.
  Status OpenNextPart(std::vector<Status>& file_errors);

  const BackupDirectory directory_;
  const std::string name_;
  const proto::BackupDescriptor descriptor_;
  const HashRange hash_range_;
  proto::RestorePosition position_;  // Of the next part to open.
  std::optional<proto::BackupManifest> manifest_;
  std::optional<BackupPartReader> part_;
};

}  // namespace waybill
