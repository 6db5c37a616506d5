#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "backup/backup_directory.h"
#include "part/part_cursor.h"
#include "part/part_salvager.h"

namespace waybill {

// Reads the visible rows of one entry of a backup, past the page cache. After the first damage it
// continues with the blocks that still verify. Blocking.
class BackupPartReader {
 public:
  BackupPartReader(const BackupDirectory& directory, const BackupEntry& entry);

  // Returns no rows at the end. They are valid until the next call. Any error is an
  // access error.
  StatusOr<std::span<const StampedRow>> ReadNextRows();
  // Names the file, once it has proved to be damaged or missing.
  const Status& GetFileError() const { return file_error_; }

 private:
  Status OpenSalvager();
  StatusOr<std::span<const StampedRow>> SalvageNextRows();

  FileSystem& file_system_;
  const std::string path_;
  const ManifestEntry entry_;
  const std::unique_ptr<PageSource> source_;
  RowCursor cursor_;
  std::string last_row_;  // The last one that cursor_ has returned.
  Status file_error_;
  std::shared_ptr<PartSalvager> salvager_;  // Null if nothing can be salvaged.
  std::string salvaged_bytes_;
  std::vector<StampedRow> salvaged_rows_;
};

}  // namespace waybill
