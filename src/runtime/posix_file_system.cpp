#include "runtime/posix_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <optional>
#include <system_error>
#include <tuple>

#include "common/bytes.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_lease.h"
#include "runtime/pending_disk_calls.h"
#include "runtime/read_priority.h"
#include "runtime/slow_reads.h"

namespace waybill {
namespace {

constexpr size_t kMaxDirectTransferSize = kMiB;
constexpr uint64_t kWritebackBytes = 512 * kKiB;

StatusCode ClassifySystemError(int error) {
  switch (error) {
    case ENOENT:
      return StatusCode::kNotFound;
    case ENOSPC:
    case EDQUOT:
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      return StatusCode::kResourceExhausted;
    case EIO:
    case ENODATA:  // A direct read reports the block layer's medium and integrity errors.
    case EILSEQ:
    case EBADMSG:  // File systems report their own damage with these two.
    case EUCLEAN:
      return StatusCode::kInternal;
    default:
      return StatusCode::kUnknown;
  }
}

// Whether the file system of the directory that contains path limits its inodes and has none left.
bool LacksInodes(std::string_view path) {
  struct statvfs attributes{};
  const std::filesystem::path directory = std::filesystem::path(path).parent_path() / ".";
  return statvfs(directory.c_str(), &attributes) == 0 && attributes.f_files > 0 &&
         attributes.f_favail == 0;
}

// Describes errno, which the failed system call has just set.
Status MakeSystemError(std::string_view operation, std::string_view path, int error = errno) {
  return MakeError(ClassifySystemError(error), "cannot {} {}: {}{}", operation, path,
                   std::generic_category().message(error),
                   error == ENOSPC && LacksInodes(path) ? " (no inode is free)" : "");
}

StatusOr<FileDescriptor> OpenDescriptor(const std::string& path, int flags) {
  const PendingDiskCall call("opening", path);
  const int number = TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, 0640));
  if (number < 0) return MakeSystemError("open", path);
  return FileDescriptor(number);
}

class BufferedFile : public File {
 public:
  BufferedFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Status ReadAt(uint64_t offset, std::span<char> output, ReadMode mode) const override {
    while (!output.empty()) {
      ASSIGN_OR_RETURN(const size_t size, ReadOnce(offset, output, mode));
      if (size == 0) return MakeEndOfFileError(offset + output.size(), mode);
      offset += size;
      output = output.subspan(size);
    }
    return OkStatus();
  }

  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const PendingDiskCall call("write", path_);
      const ssize_t size =
          TEMP_FAILURE_RETRY(pwrite(descriptor_.Get(), bytes.data(), bytes.size(), off_t(offset)));
      if (size < 0) return MakeSystemError("write", path_);
      offset += size;
      bytes.remove_prefix(size);
    }
    return OkStatus();
  }

  void DisableReadAhead() override {
    std::ignore = posix_fadvise(descriptor_.Get(), 0, 0, POSIX_FADV_RANDOM);
  }

  void Prefetch(uint64_t offset, uint64_t byte_count) const override {
    const internal::ReadPriority::ReadSlot slot;
    const PendingDiskCall call("read", path_);
    std::ignore =
        posix_fadvise(descriptor_.Get(), off_t(offset), off_t(byte_count), POSIX_FADV_WILLNEED);
  }

  // It requests no timestamp, because that would make the next write update the inode.
  Status CheckPath() const override {
    struct statx opened{};
    struct statx named{};
    if (statx(descriptor_.Get(), "", AT_EMPTY_PATH, STATX_INO, &opened) != 0 ||
        statx(AT_FDCWD, path_.c_str(), 0, STATX_INO, &named) != 0) {
      return errno == ENOENT || errno == ENOTDIR ? MakeReplacedPathError(path_)
                                                 : MakeSystemError("stat", path_);
    }
    const auto get_id = [](const struct statx& file) {
      return std::tuple(file.stx_dev_major, file.stx_dev_minor, file.stx_ino);
    };
    return get_id(opened) == get_id(named) ? OkStatus() : MakeReplacedPathError(path_);
  }

  Status LockExclusively() override {
    if (TEMP_FAILURE_RETRY(flock(descriptor_.Get(), LOCK_EX)) == 0) return OkStatus();
    return MakeSystemError("lock", path_);
  }

  bool HasWriter() const override { return IsOpenForWriting(descriptor_); }

  int GetDescriptor() const override { return descriptor_.Get(); }
  std::string_view GetPath() const override { return path_; }

  void ReserveSpace(uint64_t byte_count) override {
    std::ignore = fallocate(descriptor_.Get(), FALLOC_FL_KEEP_SIZE, 0, off_t(byte_count));
  }

  Status SyncData() override {
    const PendingDiskCall call("sync", path_);
    if (fdatasync(descriptor_.Get()) != 0) return MakeSystemError("sync", path_);
    return OkStatus();
  }

  StatusOr<uint64_t> GetSize() const override {
    struct stat attributes{};
    if (fstat(descriptor_.Get(), &attributes) != 0) return MakeSystemError("stat", path_);
    return uint64_t(attributes.st_size);
  }

 protected:
  // May read less than output holds.
  StatusOr<size_t> ReadOnce(uint64_t offset, std::span<char> output, ReadMode mode) const {
    std::optional<internal::ReadPriority::ReadSlot> slot;
    std::optional<PendingDiskCall> call;
    TimePoint start_time;
    if (mode == ReadMode::kBlocking) {
      slot.emplace();
      call.emplace("read", path_);
      start_time = std::chrono::steady_clock::now();
    }
    const iovec buffer{output.data(), output.size()};
    const int flags = mode == ReadMode::kCachedOnly ? RWF_NOWAIT : 0;
    const ssize_t size =
        TEMP_FAILURE_RETRY(preadv2(descriptor_.Get(), &buffer, 1, off_t(offset), flags));
    if (size >= 0) {
      if (call) RecordReadLatency(std::chrono::steady_clock::now() - start_time);
      return size_t(size);
    }
    // EOPNOTSUPP: this file system cannot promise not to block.
    if (flags != 0 && (errno == EAGAIN || errno == EOPNOTSUPP)) return MakeWouldBlockError();
    return MakeSystemError("read", path_);
  }

  Status MakeEndOfFileError(uint64_t end_offset, ReadMode mode) const {
    ASSIGN_OR_RETURN(const uint64_t size, GetSize());
    // With RWF_NOWAIT, some kernels return 0 before the end of the file (see preadv2(2), BUGS).
    if (mode == ReadMode::kCachedOnly && end_offset <= size) return MakeWouldBlockError();
    return MakeError(StatusCode::kDataLoss, "cannot read {} up to offset {}: its size is {}", path_,
                     end_offset, size);
  }

  int GetDescriptorNumber() const { return descriptor_.Get(); }

 private:
  const FileDescriptor descriptor_;
  const std::string path_;
};

// Keeps one request of kWritebackBytes in flight. Otherwise the sync would submit the whole file at
// once, and the write path's syncs would queue behind it (journal/disk-traffic.md).
class SequentialFile final : public BufferedFile {
 public:
  using BufferedFile::BufferedFile;

  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const std::string_view chunk = bytes.substr(0, kWritebackBytes - offset % kWritebackBytes);
      RETURN_IF_ERROR(BufferedFile::WriteAt(offset, chunk));
      offset += chunk.size();
      bytes.remove_prefix(chunk.size());
      if (offset % kWritebackBytes == 0) RETURN_IF_ERROR(StartWriteback(offset));
    }
    return OkStatus();
  }

 private:
  // First waits for the previous request. A later sync would not repeat an error from that.
  Status StartWriteback(uint64_t end_offset) {
    const PendingDiskCall call("write", GetPath());
    if (sync_file_range(GetDescriptorNumber(), 0, off_t(end_offset),
                        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) == 0) {
      return OkStatus();
    }
    // A sandbox or the file does not support the call, so the sync writes everything.
    if (errno == ENOSYS || errno == EINVAL || errno == EOPNOTSUPP || errno == EPERM ||
        errno == ESPIPE) {
      return OkStatus();
    }
    return MakeSystemError("write", GetPath());
  }
};

// O_DIRECT needs aligned memory, so transfers go through a temporary buffer.
class DirectFile final : public BufferedFile {
 public:
  using BufferedFile::BufferedFile;

  Status ReadAt(uint64_t offset, std::span<char> output, ReadMode mode) const override {
    if (mode == ReadMode::kCachedOnly) return MakeWouldBlockError();
    while (!output.empty()) {
      const size_t padding = offset % kDiskBlockSize;
      AlignedBuffer buffer(padding + output.size());
      ASSIGN_OR_RETURN(const size_t size, ReadOnce(offset - padding, buffer.bytes, mode));
      if (size <= padding) return MakeEndOfFileError(offset + output.size(), mode);
      const size_t copied_size = std::min(size - padding, output.size());
      std::memcpy(output.data(), buffer.bytes.data() + padding, copied_size);
      offset += copied_size;
      output = output.subspan(copied_size);
    }
    return OkStatus();
  }

  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    if (offset % kDiskBlockSize != 0 || bytes.size() % kDiskBlockSize != 0) {
      return MakeError(StatusCode::kInternal,
                       "cannot write {}: offset {} and size {} must be multiples of {}", GetPath(),
                       offset, bytes.size(), kDiskBlockSize);
    }
    AlignedBuffer buffer(bytes.size());
    while (!bytes.empty()) {
      const size_t size = bytes.copy(buffer.bytes.data(), buffer.bytes.size());
      RETURN_IF_ERROR(BufferedFile::WriteAt(offset, {buffer.bytes.data(), size}));
      offset += size;
      bytes.remove_prefix(size);
    }
    return OkStatus();
  }

 private:
  // Whole disk blocks that cover size, up to kMaxDirectTransferSize.
  struct AlignedBuffer {
    explicit AlignedBuffer(size_t size) {
      size = std::min(size + -size % kDiskBlockSize, kMaxDirectTransferSize);
      storage = std::make_unique_for_overwrite<char[]>(size + kDiskBlockSize);
      bytes = {storage.get() + -reinterpret_cast<uintptr_t>(storage.get()) % kDiskBlockSize, size};
    }

    std::unique_ptr<char[]> storage;
    std::span<char> bytes;
  };
};

class PosixUnlinkedFile final : public UnlinkedFile {
 public:
  PosixUnlinkedFile(FileDescriptor descriptor, uint64_t size)
      : descriptor_(std::move(descriptor)), size_(size) {}

  bool FreeBytes(uint64_t byte_count) override {
    size_ -= std::min(size_, byte_count);
    return ftruncate(descriptor_.Get(), off_t(size_)) == 0 && size_ > 0;
  }

 private:
  const FileDescriptor descriptor_;
  uint64_t size_;
};

struct PosixDirectoryLock final : DirectoryLock {
  explicit PosixDirectoryLock(FileDescriptor directory) : directory(std::move(directory)) {}

  FileDescriptor directory;
};

StatusOr<struct statvfs> ReadFileSystemAttributes(const std::string& path) {
  struct statvfs attributes{};
  if (statvfs(path.c_str(), &attributes) != 0) return MakeSystemError("stat", path);
  return attributes;
}

int GetOpenFlags(OpenMode mode) {
  switch (mode) {
    case OpenMode::kRead:
      return O_RDONLY;
    case OpenMode::kReadDirect:
      return O_RDONLY | O_DIRECT;
    case OpenMode::kWrite:
      return O_RDWR | O_CREAT;
    case OpenMode::kTruncate:
      return O_RDWR | O_CREAT | O_TRUNC;
    case OpenMode::kWriteDirect:
      return O_RDWR | O_CREAT | O_DIRECT;
    case OpenMode::kUpdate:
      return O_RDWR;
    case OpenMode::kUpdateDirect:
      return O_RDWR | O_DIRECT;
    case OpenMode::kPath:
      return O_PATH;
  }
  __builtin_unreachable();
}

}  // namespace

StatusOr<std::unique_ptr<File>> PosixFileSystem::OpenFile(const std::string& path, OpenMode mode) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, GetOpenFlags(mode)));
  if ((GetOpenFlags(mode) & O_DIRECT) != 0) {
    return std::make_unique<DirectFile>(std::move(descriptor), path);
  }
  if (mode == OpenMode::kTruncate) {
    return std::make_unique<SequentialFile>(std::move(descriptor), path);
  }
  return std::make_unique<BufferedFile>(std::move(descriptor), path);
}

Status PosixFileSystem::RenameFile(const std::string& source_path, const std::string& target_path) {
  const PendingDiskCall call("renaming", source_path);
  if (rename(source_path.c_str(), target_path.c_str()) == 0) return OkStatus();
  const int error = errno;
  return MakeSystemError("rename", fmt::format("{} to {}", source_path, target_path), error);
}

Status PosixFileSystem::RemoveFile(const std::string& path) {
  const PendingDiskCall call("removal", path);
  return unlink(path.c_str()) == 0 ? OkStatus() : MakeSystemError("remove", path);
}

StatusOr<std::unique_ptr<UnlinkedFile>> PosixFileSystem::UnlinkFile(const std::string& path) {
  auto descriptor = OpenDescriptor(path, O_RDWR | O_NOFOLLOW);
  RETURN_IF_ERROR(RemoveFile(path));
  // Truncation would also empty the file for a hard link or an open handle, such as a backup's.
  struct stat attributes{};
  if (!descriptor.ok() || fstat(descriptor->Get(), &attributes) != 0 || attributes.st_nlink != 0 ||
      !IsOnlyOpener(*descriptor)) {
    return nullptr;
  }
  return std::make_unique<PosixUnlinkedFile>(*std::move(descriptor), attributes.st_size);
}

StatusOr<std::string> PosixFileSystem::ResolvePath(const std::string& path) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::absolute(path, error);
  // The first pass removes every "..", but may then leave a link that followed a missing directory.
  for (int pass = 0; pass < 2 && !error; ++pass) {
    resolved = std::filesystem::weakly_canonical(resolved, error);
  }
  if (error) return MakeSystemError("resolve", path, error.value());
  return (resolved.has_filename() ? resolved : resolved.parent_path()).string();
}

Status PosixFileSystem::CreateDirectories(const std::string& path) {
  std::filesystem::path directory;
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    const std::string parent = directory.empty() ? "." : directory.string();
    directory /= component;
    std::error_code error;
    const bool is_created = std::filesystem::create_directory(directory, error);
    if (error) return MakeSystemError("create directory", directory.string(), error.value());
    if (is_created) RETURN_IF_ERROR(SyncDirectory(parent));
  }
  return OkStatus();
}

Status PosixFileSystem::RemoveDirectory(const std::string& path) {
  return rmdir(path.c_str()) == 0 ? OkStatus() : MakeSystemError("remove", path);
}

StatusOr<std::vector<DirectoryEntry>> PosixFileSystem::ListDirectory(const std::string& path) {
  ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries, ListDirectoryWithErrors(path));
  for (const DirectoryEntry& entry : entries) RETURN_IF_ERROR(entry.status);
  return entries;
}

StatusOr<std::vector<DirectoryEntry>> PosixFileSystem::ListDirectoryWithErrors(
    const std::string& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path.c_str()), closedir);
  if (directory == nullptr) return MakeSystemError("list", path);
  std::vector<DirectoryEntry> entries;
  while (true) {
    errno = 0;
    const dirent* const entry = readdir(directory.get());
    if (entry == nullptr && errno != 0) return MakeSystemError("list", path);
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    struct stat attributes{};
    if (fstatat(dirfd(directory.get()), entry->d_name, &attributes, 0) != 0) {
      const int error = errno;
      if (error == ENOENT) continue;  // Removed since readdir.
      Status status = MakeSystemError("stat", fmt::format("{}/{}", path, name), error);
      if (!IsFileAccessError(status)) return status;
      entries.push_back({.name = std::string(name), .status = status});
      continue;
    }
    const bool is_directory = S_ISDIR(attributes.st_mode);
    entries.push_back(
        {std::string(name), is_directory ? 0 : uint64_t(attributes.st_size), is_directory});
  }
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  return entries;
}

Status PosixFileSystem::SyncDirectory(const std::string& path) {
  ASSIGN_OR_RETURN(const FileDescriptor directory, OpenDescriptor(path, O_DIRECTORY));
  const PendingDiskCall call("sync", path);
  return fsync(directory.Get()) == 0 ? OkStatus() : MakeSystemError("sync", path);
}

StatusOr<std::unique_ptr<DirectoryLock>> PosixFileSystem::LockDirectory(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor directory, OpenDescriptor(path, O_DIRECTORY));
  if (flock(directory.Get(), LOCK_EX | LOCK_NB) == 0) {
    return std::make_unique<PosixDirectoryLock>(std::move(directory));
  }
  if (errno != EWOULDBLOCK) return MakeSystemError("lock", path);
  return MakeError(StatusCode::kFailedPrecondition, "{} is locked by another process", path);
}

StatusOr<uint64_t> PosixFileSystem::GetAvailableBytes(const std::string& path) {
  ASSIGN_OR_RETURN(const auto attributes, ReadFileSystemAttributes(path));
  return uint64_t{attributes.f_bavail} * attributes.f_frsize;
}

StatusOr<uint64_t> PosixFileSystem::GetCapacityBytes(const std::string& path) {
  ASSIGN_OR_RETURN(const auto attributes, ReadFileSystemAttributes(path));
  return uint64_t{attributes.f_blocks} * attributes.f_frsize;
}

}  // namespace waybill
