#include "cli/client/input_source.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <tuple>

#include "cli/client/input_spool.h"
#include "process/system.h"
#include "runtime/file_lease.h"

namespace waybill {
namespace {

constexpr std::string_view kStandardInputPath = "-";
// A sync after every read would limit a pipe to its 64 KiB for each sync.
constexpr std::chrono::milliseconds kMaxSyncDelay(10);

// The kernel sets the change time with every write, and no program can set it back.
auto GetFileVersion(const struct stat& status) {
  return std::tuple(status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                    status.st_ctim.tv_nsec);
}

// A change time in the future, as from a file server, costs twice min_age at most.
void WaitForChangeAge(const struct stat& status, absl::Duration min_age) {
  const absl::Duration age = absl::Now() - absl::TimeFromTimespec(status.st_ctim);
  if (absl::AbsDuration(age) < min_age) absl::SleepFor(min_age - age);
}

// Gives only the bytes of one version of a regular file, by checking it after every read.
class FileSource final : public InputSource {
 public:
  FileSource(FileDescriptor file, const struct stat& status)
      : file_(std::move(file)), status_(status), taken_offset_(lseek(file_.Get(), 0, SEEK_CUR)) {
    // A write within the tick of the previous one would keep the change time. A tick lasts up to
    // 10 ms, or 2 s on a file system without fractions of a second.
    WaitForChangeAge(status_,
                     status_.st_ctim.tv_nsec == 0 ? absl::Seconds(2) : absl::Milliseconds(10));
  }

  bool IsStream() const override { return false; }
  bool IsAtEnd() const override { return is_at_end_; }

  Status ReadAhead(Deadline /*deadline*/, std::string& output) override {
    ASSIGN_OR_RETURN(const size_t size, AppendFromFile(file_, "the file", kReadSize, output));
    is_at_end_ = size == 0;
    return CheckUnchanged();
  }

  Status TakeBytes(size_t size, std::string& output) override {
    Status status = AppendFileRange(file_, "the file", taken_offset_, size, output);
    taken_offset_ += size;
    RETURN_IF_ERROR(CheckUnchanged());
    return status;
  }

  // RFC 4180 makes the last line end optional, so only a further write shows a truncated row.
  Status CheckUnterminatedRow() const override {
    WaitForChangeAge(status_, absl::Seconds(1));
    RETURN_IF_ERROR(CheckUnchanged());
    if (!ProbeWriter(file_).value_or(false)) return OkStatus();
    return absl::AbortedError(
        "the last row has no line end, and the file is open for writing, so this row may be "
        "truncated; ingest it again once its writer has closed it");
  }

 private:
  Status CheckUnchanged() const {
    struct stat status{};
    if (fstat(file_.Get(), &status) != 0) return MakeSystemError("inspect", "the file");
    if (GetFileVersion(status) == GetFileVersion(status_)) return OkStatus();
    return MakeError(StatusCode::kAborted,
                     "the file is still being written, or was renamed or replaced while it was "
                     "read (its size was {} bytes and is {}); ingest it again once it is complete",
                     status_.st_size, status.st_size);
  }

  FileDescriptor file_;
  struct stat status_;
  uint64_t taken_offset_;
  bool is_at_end_ = false;
};

std::string ReadWaitingBytes(const FileDescriptor& file) {
  std::string bytes;
  const int size = GetWaitingSize(file);
  if (size > 0) AppendFromFile(file, "the pipe", size, bytes).IgnoreError();
  return bytes;
}

// Leaves the bytes in a pipe. A read would make room, so that a blocked producer would continue.
std::string CopyWaitingBytes(const FileDescriptor& file) {
  const int capacity = fcntl(file.Get(), F_GETPIPE_SZ);
  std::array<int, 2> ends{};
  if (capacity < 0 || pipe2(ends.data(), O_CLOEXEC) != 0) return ReadWaitingBytes(file);
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  fcntl(write_end.Get(), F_SETPIPE_SZ, capacity);
  tee(file.Get(), write_end.Get(), capacity, SPLICE_F_NONBLOCK);
  return ReadWaitingBytes(read_end);
}

// Returns no descriptor if pipe is something else, or belongs to another user.
FileDescriptor ReopenPipe(const FileDescriptor& pipe, int access_mode) {
  if (fcntl(pipe.Get(), F_GETPIPE_SZ) < 0) return FileDescriptor();
  const std::string path = fmt::format("/proc/self/fd/{}", pipe.Get());
  return OpenFileDescriptor(path, access_mode | O_NONBLOCK).value_or(FileDescriptor());
}

// Returns the unread bytes of the producer's successful writes. Its later ones fail.
std::string CloseStream(FileDescriptor file) {
  shutdown(file.Get(), SHUT_RD);  // Of a socket.
  // It keeps the buffer without being a reader, and so shows a write between a copy and a close.
  const FileDescriptor write_end = ReopenPipe(file, O_WRONLY);
  while (true) {
    const int size = GetWaitingSize(write_end);
    std::string bytes = CopyWaitingBytes(file);
    file = FileDescriptor();
    if (GetWaitingSize(write_end) <= size) return bytes;
    file = ReopenPipe(write_end, O_RDONLY);
    if (file.Get() < 0) return bytes;
  }
}

// A pipe, a FIFO, a socket or a device.
class StreamSource final : public InputSource {
 public:
  StreamSource(FileDescriptor file, const SavedInputLocation& spool_location)
      : file_(std::move(file)), spool_(spool_location) {}

  bool IsStream() const override { return true; }
  bool IsAtEnd() const override { return file_.Get() < 0 && last_bytes_.empty(); }

  Status ReadAhead(Deadline deadline, std::string& output) override {
    if (file_.Get() >= 0) return ReadBefore(deadline, output);
    output += std::exchange(last_bytes_, {});
    return OkStatus();
  }

  Status TakeBytes(size_t size, std::string& output) override {
    return spool_.TakeBytes(size, output);
  }

  void SyncBytes() override {
    spool_.SyncBytes();
    sync_deadline_ = Deadline::max();
  }

  void ReleaseBytes(uint64_t offset, std::string_view prefix) override {
    spool_.ReleaseBytes(offset, prefix);
  }

  // A pipe also ends when its producer dies. A last quote may be half of an escaped one, and a
  // compressor ends its stream normally then.
  Status CheckUnterminatedRow() const override {
    return absl::InvalidArgumentError(
        "the pipe has ended without a line end, so this row may be truncated; if it is complete, "
        "append a line end or pass the file by its name");
  }

  void Close() override {
    if (file_.Get() < 0) return;
    last_bytes_ = CloseStream(std::move(file_));
    spool_.AppendBytes(last_bytes_);
  }

 private:
  Status ReadBefore(Deadline deadline, std::string& output) {
    if (std::chrono::steady_clock::now() >= sync_deadline_) SyncBytes();
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
        std::min(deadline, sync_deadline_) - std::chrono::steady_clock::now());
    pollfd request{.fd = file_.Get(), .events = POLLIN};
    const int ready_count =
        TEMP_FAILURE_RETRY(poll(&request, 1, std::max(int(timeout.count()), 0)));
    if (ready_count <= 0)
      return ready_count == 0 ? OkStatus() : MakeSystemError("poll", "the pipe");
    ASSIGN_OR_RETURN(const size_t size, spool_.ReadStream(file_, kReadSize, output));
    if (size == 0) file_ = FileDescriptor();
    sync_deadline_ = std::min(sync_deadline_, std::chrono::steady_clock::now() + kMaxSyncDelay);
    return OkStatus();
  }

  FileDescriptor file_;     // Until the end of the input, or Close.
  std::string last_bytes_;  // Those that were waiting at Close.
  InputSpool spool_;
  Deadline sync_deadline_ = Deadline::max();
};

// Leaves /dev/null as descriptor 0, so that closing the result disconnects the producer.
StatusOr<FileDescriptor> TakeStandardInput() {
  FileDescriptor file(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
  if (file.Get() < 0) return MakeSystemError("read", "standard input");
  if (const auto null_file = OpenFileDescriptor("/dev/null", O_RDONLY); null_file.ok()) {
    dup2(null_file->Get(), STDIN_FILENO);
  }
  return file;
}

// A path such as /dev/stdin opens a pipe again. While an inherited descriptor reads it too, the
// producer's writes would succeed after this command has stopped reading.
void CloseInheritedReaders(const struct stat& pipe_status) {
  const StatusOr<FileDescriptor> null_file = OpenFileDescriptor("/dev/null", O_RDONLY);
  if (!null_file.ok()) return;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int number = std::stoi(entry.path().filename());
    if (struct stat status{}; fstat(number, &status) == 0 && status.st_dev == pipe_status.st_dev &&
                              status.st_ino == pipe_status.st_ino && fcntl(number, F_GETFD) == 0 &&
                              (fcntl(number, F_GETFL) & O_ACCMODE) == O_RDONLY) {
      dup2(null_file->Get(), number);
    }
  }
}

}  // namespace

bool InputFile::IsStream() const { return !S_ISREG(status.st_mode) || IsSpoolPath(path); }

StatusOr<InputFile> InspectInputFile(const std::string& path) {
  const bool is_standard_input = path == kStandardInputPath;
  InputFile file{.path = path, .name = is_standard_input ? "standard input" : path};
  if (is_standard_input
          ? fstat(STDIN_FILENO, &file.status) != 0
          : access(path.c_str(), R_OK) != 0 || stat(path.c_str(), &file.status) != 0) {
    return MakeSystemError("read", file.name);
  }
  if (S_ISDIR(file.status.st_mode)) {
    return MakeError(StatusCode::kInvalidArgument, "{} is a directory", file.name);
  }
  return file;
}

StatusOr<std::unique_ptr<InputSource>> OpenInputSource(const InputFile& file,
                                                       const SavedInputLocation& spool_location) {
  // Linux reports no end of a FIFO to poll until a producer has opened it.
  const int flags = S_ISFIFO(file.status.st_mode) ? O_RDONLY | O_NONBLOCK : O_RDONLY;
  ASSIGN_OR_RETURN(FileDescriptor descriptor, file.path == kStandardInputPath
                                                  ? TakeStandardInput()
                                                  : OpenFileDescriptor(file.path, flags));
  if (S_ISFIFO(file.status.st_mode)) CloseInheritedReaders(file.status);
  if (file.IsStream()) return std::make_unique<StreamSource>(std::move(descriptor), spool_location);
  return std::make_unique<FileSource>(std::move(descriptor), file.status);
}

}  // namespace waybill
