#include "process/system.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <random>
#include <vector>

#include "common/bytes.h"

namespace waybill {
namespace {

struct MemoryGroup {
  std::string path;
  bool is_version_2 = false;
  uint64_t limit_bytes = 0;
};

// The cgroups of this process, and their ancestors.
std::vector<MemoryGroup> ListLimitedMemoryGroups() {
  std::vector<MemoryGroup> groups;
  const std::string lines = ReadWholeFile("/proc/self/cgroup").value_or("");
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    // A hierarchy's id, its controllers, which cgroup v2 omits, and the group's path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3 || (!fields[1].empty() && fields[1] != "memory")) continue;
    const char* const file_name = fields[1].empty() ? "memory.max" : "memory.limit_in_bytes";
    for (std::filesystem::path name = fields[2];; name = name.parent_path()) {
      MemoryGroup group{fmt::format("/sys/fs/cgroup/{}{}/", fields[1], name.string()),
                        fields[1].empty()};
      const auto text = ReadWholeFile(group.path + file_name);
      if (text.ok() && absl::SimpleAtoi(*text, &group.limit_bytes))
        groups.push_back(std::move(group));
      if (!name.has_relative_path()) break;
    }
  }
  return groups;
}

// The anonymous memory and the tmpfs files.
uint64_t CountUnreclaimableBytes(const MemoryGroup& group) {
  const std::string lines = ReadWholeFile(group.path + "memory.stat").value_or("");
  uint64_t byte_count = 0;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(line, ' ');
    const auto& [name, text] = entry;
    const bool is_counted = group.is_version_2 ? name == "anon" || name == "shmem"
                                               : name == "total_rss" || name == "total_shmem";
    if (uint64_t value = 0; is_counted && absl::SimpleAtoi(text, &value)) byte_count += value;
  }
  return byte_count;
}

}  // namespace

Status MakeSystemError(std::string_view operation, std::string_view object) {
  const int error = errno;
  return MakeError(error == ENOENT ? StatusCode::kNotFound : StatusCode::kInternal,
                   "cannot {} {}: {}", operation, object, std::strerror(error));
}

StatusOr<FileDescriptor> OpenFileDescriptor(const std::string& path, int flags, mode_t mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor >= 0) return FileDescriptor(descriptor);
  Status status = MakeSystemError("open", path);
  if (std::error_code error; absl::IsNotFound(status) && std::filesystem::is_symlink(path, error)) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "cannot open {}: it is a symbolic link whose target does not exist", path);
  }
  return status;
}

StatusOr<size_t> AppendFromFile(const FileDescriptor& file, std::string_view name, size_t max_size,
                                std::string& output) {
  const size_t old_size = output.size();
  output.resize(old_size + max_size);
  const ssize_t size = TEMP_FAILURE_RETRY(read(file.Get(), output.data() + old_size, max_size));
  output.resize(old_size + std::max<ssize_t>(size, 0));
  if (size < 0) return MakeSystemError("read", name);
  return size_t(size);
}

Status AppendFileRange(const FileDescriptor& file, std::string_view name, uint64_t offset,
                       size_t size, std::string& output) {
  const size_t old_size = output.size();
  output.resize(old_size + size);
  for (size_t index = 0; index < size;) {
    const ssize_t result = TEMP_FAILURE_RETRY(
        pread(file.Get(), &output[old_size + index], size - index, off_t(offset + index)));
    if (result <= 0) {
      output.resize(old_size);
      if (result < 0) return MakeSystemError("read", name);
      return MakeError(StatusCode::kOutOfRange, "{} ends at offset {}", name, offset + index);
    }
    index += result;
  }
  return OkStatus();
}

Status WriteFileRange(const FileDescriptor& file, std::string_view name, uint64_t offset,
                      std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(pwrite(file.Get(), bytes.data(), bytes.size(), off_t(offset)));
    if (size < 0) return MakeSystemError("write", name);
    bytes.remove_prefix(size);
    offset += size;
  }
  return OkStatus();
}

StatusOr<std::string> ReadWholeFile(const std::string& path) {
  constexpr size_t kMaxSize = 16 * kMiB;
  ASSIGN_OR_RETURN(const FileDescriptor file, OpenFileDescriptor(path, O_RDONLY));
  std::string contents;
  while (contents.size() <= kMaxSize) {
    ASSIGN_OR_RETURN(const size_t size, AppendFromFile(file, path, 16 * kKiB, contents));
    if (size == 0) return contents;
  }
  return MakeError(StatusCode::kOutOfRange, "{} is larger than {} bytes", path, kMaxSize);
}

StatusOr<std::string> ReadFileTail(const std::string& path, size_t max_size) {
  ASSIGN_OR_RETURN(const FileDescriptor file, OpenFileDescriptor(path, O_RDONLY));
  lseek(file.Get(), -off_t(max_size), SEEK_END);  // Fails, and stays at 0, in a shorter file.
  std::string contents;
  RETURN_IF_ERROR(AppendFromFile(file, path, max_size, contents).status());
  return contents;
}

Status ReplaceFile(const std::string& path, std::string_view contents, Durability durability,
                   mode_t mode) {
  // With a shared name, one of two concurrent writers could publish the other's unfinished file.
  const std::string temporary_path = fmt::format("{}.{:08x}.tmp", path, std::random_device()());
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   OpenFileDescriptor(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  RETURN_IF_ERROR(WriteFileRange(file, temporary_path, 0, contents));
  const bool should_sync = durability == Durability::kSynced;
  if (should_sync && fsync(file.Get()) != 0) return MakeSystemError("sync", temporary_path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return MakeSystemError("replace", path);
  if (!should_sync) return OkStatus();
  const std::string parent_path = std::filesystem::path(path).parent_path() / ".";
  ASSIGN_OR_RETURN(const FileDescriptor parent, OpenFileDescriptor(parent_path, O_RDONLY));
  return fsync(parent.Get()) == 0 ? OkStatus() : MakeSystemError("sync", parent_path);
}

StatusOr<FileDescriptor> LockDirectory(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor lock, OpenFileDescriptor(path, O_RDONLY | O_DIRECTORY));
  if (TEMP_FAILURE_RETRY(flock(lock.Get(), LOCK_EX)) == 0) return lock;
  return MakeSystemError("lock", path);
}

void ReserveStandardDescriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    // open returns the lowest free descriptor. Writes to it still fail, as if it were closed.
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
}

Status ReexecuteProcess() {
  ASSIGN_OR_RETURN(std::string command_line, ReadWholeFile("/proc/self/cmdline"));
  std::vector<char*> arguments;
  for (size_t offset = 0; offset < command_line.size();
       offset += std::strlen(arguments.back()) + 1) {
    arguments.push_back(&command_line[offset]);
  }
  arguments.push_back(nullptr);
  execv("/proc/self/exe", arguments.data());
  return MakeSystemError("execute", "/proc/self/exe");
}

Status RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return MakeSystemError("read", "RLIMIT_NOFILE");
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) return MakeSystemError("raise", "RLIMIT_NOFILE");
  // Once a process has threads, each doubling of its descriptor table waits for an RCU grace
  // period.
  constexpr rlim_t kReservedDescriptorCount = 8192;
  const FileDescriptor last_descriptor(fcntl(
      STDERR_FILENO, F_DUPFD_CLOEXEC, int(std::min(limit.rlim_cur, kReservedDescriptorCount) - 1)));
  return OkStatus();
}

const std::atomic<bool>& InstallStopFlag() {
  static std::atomic<bool> is_stop_requested;
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_stop_requested = true; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction inherited{};
    sigaction(signal_number, nullptr, &inherited);
    const bool is_under_nohup = signal_number == SIGHUP && inherited.sa_handler == SIG_IGN;
    if (!is_under_nohup) sigaction(signal_number, &action, nullptr);
  }
  return is_stop_requested;
}

size_t CountProcessors() {
  cpu_set_t processors;
  if (sched_getaffinity(0, sizeof processors, &processors) != 0)
    return sysconf(_SC_NPROCESSORS_ONLN);
  return CPU_COUNT(&processors);
}

uint64_t GetMemoryLimitBytes() {
  uint64_t limit = uint64_t(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const MemoryGroup& group : ListLimitedMemoryGroups())
    limit = std::min(limit, group.limit_bytes);
  return limit;
}

Status CheckTmpfsHeadroom(const std::string& path) {
  struct statfs status{};
  if (statfs(path.c_str(), &status) != 0 || status.f_type != TMPFS_MAGIC) return OkStatus();
  for (const MemoryGroup& group : ListLimitedMemoryGroups()) {
    const uint64_t byte_count = CountUnreclaimableBytes(group);
    if (byte_count <= group.limit_bytes / 4 * 3) continue;
    return MakeError(StatusCode::kResourceExhausted,
                     "{} is on a tmpfs, whose files count as the memory of the process that wrote "
                     "them, and its cgroup uses {} of {} MiB; remove those files, and use a disk",
                     path, byte_count >> 20, group.limit_bytes >> 20);
  }
  return OkStatus();
}

}  // namespace waybill
