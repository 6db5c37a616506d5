#pragma once

#include <absl/strings/cord.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "cli/client/saved_input_name.h"
#include "common/bytes.h"
#include "process/system.h"

namespace waybill {

// TMPDIR, or else /var/tmp, because /tmp often is in memory.
std::string GetTemporaryDirectory();

Status SyncParentDirectory(const std::string& path);

// Returns 0 if stream cannot tell.
int GetWaitingSize(const FileDescriptor& stream);

// Queues the consumed bytes of a stream in a named file, which outlives a killed process, and
// once synced a crash of the host. The file always is an input that its command can read. If
// its directory fails, it moves to the temporary one, and if that fails, the later bytes stay in
// memory. See journal/pipe-spool.md.
class InputSpool {
 public:
  static constexpr size_t kMaxMemorySize = 8 * kMiB;

  explicit InputSpool(SavedInputLocation location);
  InputSpool(const InputSpool&) = delete;
  InputSpool& operator=(const InputSpool&) = delete;
  // Removes the file, so its events must be stored or saved by then.
  ~InputSpool();

  // As AppendFromFile, and queues the bytes. They leave the stream only as they enter the file.
  StatusOr<size_t> ReadStream(const FileDescriptor& stream, size_t max_size, std::string& output);
  void AppendBytes(std::string_view bytes);
  void SyncBytes();
  // Appends the oldest size bytes that are not yet taken to output. They stay in the file.
  Status TakeBytes(size_t size, std::string& output);
  // As InputSource::ReleaseBytes.
  void ReleaseBytes(uint64_t stream_offset, std::string_view prefix);

 private:
  // Creates the file at the first call.
  bool CanWriteFile();
  // Appends to the file with one system call, and returns the size. A failure has consumed nothing.
  ssize_t MoveStreamBytes(const FileDescriptor& stream, size_t max_size);
  void MoveToNextDirectory(Status error);
  // Atomically replaces the file by one in the current directory, which has prefix and then the
  // bytes from file_offset on.
  Status RewriteFile(std::string_view prefix, uint64_t file_offset);
  uint64_t GetFileOffset(uint64_t stream_offset) const {
    return file_size_ - (end_offset_ - stream_offset);
  }

  SavedInputLocation location_;
  std::array<std::string, 2> directories_;
  size_t directory_index_ = 0;
  Status write_error_;  // Once every directory has failed.
  std::string name_;
  std::string path_;
  FileDescriptor file_;
  uint64_t file_size_ = 0;
  uint64_t synced_size_ = 0;
  uint64_t taken_offset_ = 0;  // In the stream, and at most end_offset_.
  uint64_t end_offset_ = 0;    // In the stream, of the end of the file.
  absl::Cord memory_;          // Follows the bytes in file_.
};

}  // namespace waybill
