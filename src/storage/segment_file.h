#pragma once

#include <memory>
#include <span>
#include <string>

#include "common/bytes.h"
#include "part/part.h"
#include "runtime/worker_pool.h"
#include "storage/segment_format.h"

namespace waybill {

// Small enough that an append to the same disk never queues behind much of it.
inline constexpr size_t kZeroFillChunkBytes = 256 * kKiB;

// The I/O of one segment. All methods but TryWriteRecords and CheckPath block, and only one may run
// at a time.
class SegmentFile {
 public:
  // Performs no I/O. handle, which only CheckPath uses, is that of a recovered segment.
  SegmentFile(FileSystem& file_system, std::string directory, SegmentIdentity identity,
              std::shared_ptr<File> handle = nullptr);

  // Writes the next blocks of a new file of size bytes, so that later syncs allocate nothing.
  // Returns true when the file is complete and durable.
  StatusOr<bool> PreallocateChunk(uint64_t size);
  // Durably writes the records at offset. Creates the file if it is not preallocated.
  Status WriteRecords(uint64_t offset, std::span<const std::shared_ptr<const Part>> parts);
  // As WriteRecords within a preallocated file, but from the event loop. Unless the result is
  // kDurable, the caller must use WriteRecords.
  Task<DurableWriteResult> TryWriteRecords(
      WorkerPool& workers, uint64_t offset,
      std::span<const std::shared_ptr<const Part>> parts) const;
  // As File::CheckPath. Once the segment has a record, it may also run during WriteRecords.
  Status CheckPath() const;
  // Durably invalidates all records.
  Status ChangeGeneration(uint64_t generation);
  // Discards an incomplete preallocation.
  Status TruncateFile();
  // Durable. A missing file is not an error.
  Status RemoveFile();

  uint64_t GetGeneration() const { return identity_.generation; }

 private:
  // bytes is to be written at offset.
  void AppendRecords(uint64_t offset, std::span<const std::shared_ptr<const Part>> parts,
                     std::string& bytes) const;
  std::string GetPath(uint64_t generation) const;
  Status OpenFile(OpenMode mode);
  Status SyncDirectory();

  FileSystem& file_system_;
  const std::string directory_;
  SegmentIdentity identity_;
  std::shared_ptr<File> file_;
  uint64_t preallocated_size_ = 0;
  bool is_created_ = false;  // The header block and the directory entry are durable.
};

}  // namespace waybill
