// Blocking, thread-safe file access. Call it from a WorkerPool job, except for kCachedOnly reads.
//
// Errors name the path. A missing file is kNotFound, a lack of space, descriptors or memory is
// kResourceExhausted, and an error of the medium is kInternal. Any other failed system call, such
// as one without permission, is kUnknown: it says nothing about the file's contents.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill {

inline constexpr size_t kDiskBlockSize = 4096;

// Whether a file could not be accessed, for a cause other than its absence or a lack of resources.
inline bool IsFileAccessError(const Status& status) {
  return absl::IsInternal(status) || absl::IsUnknown(status);
}

inline Status MakeReplacedPathError(std::string_view path) {
  return MakeError(StatusCode::kAborted, "{} was removed, renamed, replaced or mounted over", path);
}

enum class ReadMode : uint8_t {
  kBlocking,
  kCachedOnly,  // Fails with MakeWouldBlockError() instead of waiting for the disk.
};

enum class OpenMode : uint8_t {
  kRead,
  kReadDirect,   // As kRead, but from the disk: it neither uses nor fills the page cache.
  kWrite,        // Reads and writes. Creates the file if it does not exist.
  kTruncate,     // As kWrite, and empties an existing file. For one sequential pass and a sync.
  kWriteDirect,  // As kWrite, bypassing the page cache. Offsets and sizes are whole disk blocks.
  // As kWrite and kWriteDirect, but a missing file is kNotFound. A writer that relies on the file's
  // contents must use these: otherwise it would continue in an empty file after a removal.
  kUpdate,
  kUpdateDirect,
  kPath,  // Only for File::CheckPath. It may be a directory.
};

class File {
 public:
  virtual ~File() = default;

  // Fills output completely. Fails with kDataLoss if the file ends first.
  virtual Status ReadAt(uint64_t offset, std::span<char> output, ReadMode mode) const = 0;
  // Makes each later read load only its own bytes.
  virtual void DisableReadAhead() {}
  // Starts to load the bytes into the page cache, so that the reads of one thread overlap.
  virtual void Prefetch(uint64_t /*offset*/, uint64_t /*byte_count*/) const {}
  virtual Status WriteAt(uint64_t offset, std::string_view bytes) = 0;
  // Allocates the first byte_count bytes if it can, so that writes to them succeed on a full disk.
  // The size stays.
  virtual void ReserveSpace(uint64_t /*byte_count*/) {}
  // Makes the contents and the size durable, but not the directory entry.
  virtual Status SyncData() = 0;
  virtual StatusOr<uint64_t> GetSize() const = 0;
  // Fails with MakeReplacedPathError() unless the path that was opened still names this file. The
  // handle keeps that lookup in the kernel's cache, so the event loop may call it.
  virtual Status CheckPath() const { return OkStatus(); }
  // Waits until every other handle that took this lock is closed and its writes have ended.
  virtual Status LockExclusively() { return OkStatus(); }
  // For a handle of kRead: whether any process is known to have the file open for writing. Only the
  // file's owner can find that out.
  virtual bool HasWriter() const { return false; }
  // For WorkerPool::TryWriteDurably. -1 if the file is not one of the operating system.
  virtual int GetDescriptor() const { return -1; }
  // The path that was opened. Empty unless the file has a descriptor.
  virtual std::string_view GetPath() const { return {}; }
};

struct DirectoryEntry {
  std::string name;
  uint64_t size = 0;
  bool is_directory = false;
  Status status;  // Unless it is OK, only the name is known.
};

// Destruction releases the lock.
class DirectoryLock {
 public:
  virtual ~DirectoryLock() = default;
};

// The disk space of a file that has no name any more. Destruction frees all that remains.
class UnlinkedFile {
 public:
  virtual ~UnlinkedFile() = default;

  // Frees up to byte_count bytes, and returns whether a further call would free more.
  virtual bool FreeBytes(uint64_t byte_count) = 0;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) = 0;
  // Replaces target_path atomically if it exists.
  virtual Status RenameFile(const std::string& source_path, const std::string& target_path) = 0;
  // Open handles remain usable.
  virtual Status RemoveFile(const std::string& path) = 0;
  // As RemoveFile, but lets the caller pace the freeing of the space, once the directory is synced.
  // The result is null if there is nothing to pace.
  virtual StatusOr<std::unique_ptr<UnlinkedFile>> UnlinkFile(const std::string& path) {
    RETURN_IF_ERROR(RemoveFile(path));
    return nullptr;
  }

  // Returns the absolute path without symbolic links, "." or "..". It need not exist.
  virtual StatusOr<std::string> ResolvePath(const std::string& path) { return path; }
  // Creates path and its missing parents durably. An existing directory is not an error.
  virtual Status CreateDirectories(const std::string& path) = 0;
  // Fails unless the directory is empty.
  virtual Status RemoveDirectory(const std::string& path) = 0;
  // As RestrictTreeModes in file_modes.h.
  virtual void RestrictModes(const std::string& /*path*/) {}
  // Sorted by name.
  virtual StatusOr<std::vector<DirectoryEntry>> ListDirectory(const std::string& path) = 0;
  // As ListDirectory, but an entry whose attributes cannot be read has an error instead of failing
  // the listing.
  virtual StatusOr<std::vector<DirectoryEntry>> ListDirectoryWithErrors(const std::string& path) {
    return ListDirectory(path);
  }
  // Makes the creations, renames and removals in path durable.
  virtual Status SyncDirectory(const std::string& path) = 0;
  // Changes no file. Fails with kFailedPrecondition while another process holds the lock.
  virtual StatusOr<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) = 0;
  virtual StatusOr<uint64_t> GetAvailableBytes(const std::string& path) = 0;
  virtual StatusOr<uint64_t> GetCapacityBytes(const std::string& path) = 0;
};

}  // namespace waybill
