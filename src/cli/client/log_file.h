// The files of a rotated log. Their contents identify them, because a rotation may rename, copy or
// compress a file, and inode numbers are reused.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "process/system.h"

namespace waybill {

// The first bytes of some file.
struct LogPrefix {
  uint64_t size = 0;
  uint64_t head_hash = 0;  // Of up to LogFile::kHeadSize first bytes.
  uint64_t tail_hash = 0;  // Of up to LogFile::kTailSize last bytes.

  bool operator==(const LogPrefix&) const = default;
};

// An open file. Offsets count from its first byte that is not NUL, because a writer without
// O_APPEND continues a truncated file behind a hole.
class LogFile {
 public:
  static constexpr size_t kHeadSize = 64 * kKiB;
  static constexpr size_t kTailSize = kKiB;

  static StatusOr<LogFile> Open(const std::string& path);
  // The same file in its present state, even if it has been renamed or deleted.
  StatusOr<LogFile> Reopen() const;

  // These describe the file as it was when it was opened.
  const std::string& GetPath() const { return path_; }
  const struct stat& GetStatus() const { return status_; }
  uint64_t GetSize() const { return status_.st_size - start_offset_; }
  bool IsCompressed() const { return is_compressed_; }
  // Decompressed, and at most kHeadSize bytes.
  const std::string& GetHead() const { return head_; }
  bool IsSameFile(const struct stat& other) const {
    return status_.st_dev == other.st_dev && status_.st_ino == other.st_ino;
  }

  // Appends up to max_size bytes at offset to output.
  Status ReadBytes(uint64_t offset, size_t max_size, std::string& output) const;
  // Fails with kOutOfRange if the file is shorter than size.
  StatusOr<LogPrefix> ComputePrefix(uint64_t size) const;
  // For a compressed file, whose size is unknown: the prefix that stands for all of it.
  LogPrefix ComputeWholePrefix() const;
  bool StartsWith(const LogPrefix& prefix) const;
  // Whether prefix has all of this file, as far as the head of a compressed or shorter one shows.
  bool IsWithin(const LogPrefix& prefix) const;
  // Whether no process has the file open for writing, and it has been unchanged for a second.
  bool IsComplete() const;

 private:
  LogFile(FileDescriptor file, std::string path) : file_(std::move(file)), path_(std::move(path)) {}

  static StatusOr<LogFile> Inspect(FileDescriptor descriptor, std::string path);
  Status SkipLeadingNuls();
  Status ReadHead();

  FileDescriptor file_;
  std::string path_;
  struct stat status_{};
  uint64_t start_offset_ = 0;
  bool is_compressed_ = false;
  std::string head_;
};

// Returns the files beside path whose names are its own with a number, a date or "old" appended,
// and optionally ".gz" or ".zst".
StatusOr<std::vector<std::string>> ListRotatedPaths(const std::string& path);

}  // namespace waybill
