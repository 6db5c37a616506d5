// One file of a followed log.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <tuple>

#include "cli/client/log_prefix.h"
#include "event/input/decompressor.h"
#include "process/system.h"

namespace waybill {

// Finds a file again after a rename. It says nothing about the contents.
struct LogFileId {
  bool operator==(const LogFileId&) const = default;

  uint64_t inode = 0;
  uint64_t generation = 0;  // Differs after a reuse of the inode. 0 if it is unknown.
};

// The device, inode, size and modification time.
using LogFileVersion = std::tuple<dev_t, ino_t, off_t, time_t, int64_t>;

LogFileVersion GetLogFileVersion(const struct stat& status);

// An open file, as it was when it was opened. The NUL bytes at both ends of an uncompressed one do
// not count: a writer without O_APPEND continues a truncated file behind a hole, and a preallocated
// file ends with one.
class LogFile {
 public:
  static StatusOr<LogFile> Open(const std::string& path);
  // The same file in its present state, even if it has been renamed or deleted.
  StatusOr<LogFile> Reopen() const;

  const FileDescriptor& GetDescriptor() const { return file_; }
  const struct stat& GetStatus() const { return status_; }
  LogFileId ReadId() const;
  // Its present path, or its last one if it is deleted. Empty if /proc is not mounted.
  std::string ReadPath() const;
  bool IsSameFile(const struct stat& other) const {
    return status_.st_dev == other.st_dev && status_.st_ino == other.st_ino;
  }
  // Whether it still has the size and the modification time of GetStatus.
  bool IsUnchanged() const;

  ContentEncoding GetEncoding() const { return encoding_; }
  bool IsCompressed() const { return encoding_ != ContentEncoding::kIdentity; }
  // These describe the bytes before decompression.
  uint64_t GetSize() const { return size_; }
  const std::string& GetHead() const { return head_; }
  const std::string& GetTail() const { return tail_; }
  // A hash of those three and the modification time, which a rename keeps. It is not 0.
  uint64_t ComputeStamp() const;
  // The same without the time, which a copy may lack. The tail of a compressed file has a checksum.
  uint64_t ComputeContentStamp() const;

  // These read the present bytes. Appends up to max_size of them to output.
  Status ReadBytes(uint64_t offset, size_t max_size, std::string& output) const;
  // Returns the head and the tail of the first size bytes, or shorter ones if it lacks them.
  StatusOr<PrefixBuilder> ReadEnds(uint64_t size) const;
  // Whether it has the head and the tail of prefix, which a truncation would have removed.
  StatusOr<bool> HasEnds(const LogPrefix& prefix) const;

 private:
  LogFile(FileDescriptor file, std::string path) : file_(std::move(file)), path_(std::move(path)) {}

  static StatusOr<LogFile> Inspect(FileDescriptor descriptor, std::string path);
  Status SkipLeadingNuls();
  Status SkipTrailingNuls();

  FileDescriptor file_;
  std::string path_;
  struct stat status_{};
  uint64_t start_offset_ = 0;
  uint64_t size_ = 0;
  ContentEncoding encoding_ = ContentEncoding::kIdentity;
  std::string head_;
  std::string tail_;
};

}  // namespace waybill
