#pragma once

#include <memory>
#include <span>
#include <string>

#include "part/part.h"
#include "storage/segment_format.h"

namespace waybill {

// The I/O of one segment. All methods block, and only one may run at a time.
class SegmentFile {
 public:
  // Performs no I/O.
  SegmentFile(FileSystem& file_system, std::string directory, SegmentIdentity identity);

  // Durably creates the file and writes every block, so that later syncs commit no metadata.
  Status Preallocate(uint64_t size);
  // Durably writes the records at offset. Creates the file if Preallocate was not called.
  Status WriteRecords(uint64_t offset, std::span<const std::shared_ptr<const Part>> parts);
  // Durably invalidates all records.
  Status ChangeGeneration(uint64_t generation);
  // Durable. A missing file is not an error.
  Status RemoveFile();

  uint64_t GetGeneration() const { return identity_.generation; }

 private:
  std::string GetPath(uint64_t generation) const;
  Status OpenFile();
  Status SyncDirectory();

  FileSystem& file_system_;
  const std::string directory_;
  SegmentIdentity identity_;
  std::unique_ptr<File> file_;
  bool is_created_ = false;  // The header block and the directory entry are durable.
};

}  // namespace waybill
