#include "cli/client/input_spool.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "process/output.h"

namespace waybill {
namespace {

// A release copies the remaining bytes, so it must free this many times as much.
constexpr uint64_t kMinReleaseRatio = 4;

}  // namespace

std::string GetTemporaryDirectory() {
  const char* const variable = std::getenv("TMPDIR");
  return variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
}

Status SyncParentDirectory(const std::string& path) {
  const std::string directory = std::filesystem::path(path).parent_path() / ".";
  ASSIGN_OR_RETURN(const FileDescriptor parent, OpenFileDescriptor(directory, O_RDONLY));
  return fsync(parent.Get()) == 0 ? OkStatus() : MakeSystemError("sync", directory);
}

int GetWaitingSize(const FileDescriptor& stream) {
  int size = 0;
  return ioctl(stream.Get(), FIONREAD, &size) == 0 ? size : 0;
}

InputSpool::InputSpool(SavedInputLocation location)
    : location_(std::move(location)), directories_{location_.directory, GetTemporaryDirectory()} {}

InputSpool::~InputSpool() {
  if (!path_.empty()) unlink(path_.c_str());
}

StatusOr<size_t> InputSpool::ReadStream(const FileDescriptor& stream, size_t max_size,
                                        std::string& output) {
  if (memory_.size() > kMaxMemorySize) {
    return MakeError(write_error_.code(),
                     "{}; {} bytes of the pipe wait for their verification, so set TMPDIR or "
                     "--unsent-dir to a directory with more space, or pass a file by its name",
                     write_error_, end_offset_ - taken_offset_ + memory_.size());
  }
  if (const ssize_t size = CanWriteFile() ? MoveStreamBytes(stream, max_size) : -1; size >= 0) {
    RETURN_IF_ERROR(AppendFileRange(file_, path_, file_size_, size, output));
    file_size_ += size;
    end_offset_ += size;
    return size;
  }
  // The file is full, or the stream has an error that this read reports.
  ASSIGN_OR_RETURN(const size_t size, AppendFromFile(stream, "the pipe", max_size, output));
  AppendBytes(std::string_view(output).substr(output.size() - size));
  return size;
}

ssize_t InputSpool::MoveStreamBytes(const FileDescriptor& stream, size_t max_size) {
  auto offset = off64_t(file_size_);
  ssize_t size = splice(stream.Get(), nullptr, file_.Get(), &offset, max_size, 0);
  if (size >= 0 || errno != EINVAL) return size;
  // A socket or a terminal cannot be spliced, but can be read into the file's pages.
  if (const int waiting_size = GetWaitingSize(stream); waiting_size > 0) {
    max_size = std::min<size_t>(max_size, waiting_size);
  }
  const size_t page_offset = file_size_ % getpagesize();
  void* const pages = WriteFileRange(file_, path_, file_size_, std::string(max_size, '\0')).ok()
                          ? mmap(nullptr, page_offset + max_size, PROT_WRITE, MAP_SHARED,
                                 file_.Get(), off_t(file_size_ - page_offset))
                          : MAP_FAILED;
  if (pages != MAP_FAILED) {
    // A fatal signal interrupts a page fault, after a terminal has dequeued the bytes.
    madvise(pages, page_offset + max_size, MADV_POPULATE_WRITE);
    size = read(stream.Get(), static_cast<char*>(pages) + page_offset, max_size);
    munmap(pages, page_offset + max_size);
  }
  if (size != ssize_t(max_size) &&
      ftruncate(file_.Get(), off_t(file_size_ + std::max<ssize_t>(size, 0))) != 0) {
    PrintDiagnostic("warning: " + EscapeText(GetMessage(MakeSystemError("truncate", path_))));
  }
  return size;
}

void InputSpool::SyncBytes() {
  if (synced_size_ == file_size_ || !write_error_.ok()) return;
  synced_size_ = file_size_;
  if (fdatasync(file_.Get()) != 0) MoveToNextDirectory(MakeSystemError("sync", path_));
}

void InputSpool::AppendBytes(std::string_view bytes) {
  while (!bytes.empty() && CanWriteFile()) {
    const Status status = WriteFileRange(file_, path_, file_size_, bytes);
    if (status.ok()) {
      file_size_ += bytes.size();
      end_offset_ += bytes.size();
      return;
    }
    MoveToNextDirectory(status);
  }
  memory_.Append({bytes.data(), bytes.size()});
}

Status InputSpool::TakeBytes(size_t size, std::string& output) {
  const size_t size_in_file = std::min<uint64_t>(size, end_offset_ - taken_offset_);
  const size_t size_in_memory = size - size_in_file;
  WAYBILL_CHECK(size_in_memory <= memory_.size());
  RETURN_IF_ERROR(
      AppendFileRange(file_, path_, GetFileOffset(taken_offset_), size_in_file, output));
  taken_offset_ += size_in_file;
  const absl::Cord bytes = memory_.Subcord(0, size_in_memory);
  for (const absl::string_view chunk : bytes.Chunks()) output.append(chunk.data(), chunk.size());
  memory_.RemovePrefix(size_in_memory);
  return OkStatus();
}

void InputSpool::ReleaseBytes(uint64_t stream_offset, std::string_view prefix) {
  if (!write_error_.ok()) return;
  WAYBILL_CHECK(stream_offset <= taken_offset_);
  const uint64_t file_offset = GetFileOffset(stream_offset);
  if (file_offset < kMinReleaseRatio * (file_size_ - file_offset)) return;
  // A failure leaves the file as it was, for the next release.
  RewriteFile(prefix, file_offset).IgnoreError();
}

bool InputSpool::CanWriteFile() {
  if (path_.empty() && write_error_.ok()) {
    if (const Status status = RewriteFile("", 0); !status.ok()) MoveToNextDirectory(status);
  }
  return write_error_.ok();
}

void InputSpool::MoveToNextDirectory(Status error) {
  while (++directory_index_ < directories_.size()) {
    error = RewriteFile("", 0);
    if (error.ok()) return;
  }
  write_error_ = std::move(error);
  PrintDiagnostic(fmt::format("warning: {}; SIGKILL would now lose the input that is not stored",
                              EscapeText(GetMessage(write_error_))));
}

Status InputSpool::RewriteFile(std::string_view prefix, uint64_t file_offset) {
  const std::string& directory = directories_[directory_index_];
  const std::string description = "a spool file in " + directory;
  std::string temporary_path =
      fmt::format("{}/.{}", directory, location_.FormatNameTemplate(kSpoolKindName));
  FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file.Get() < 0) return MakeSystemError("create", description);
  absl::Cleanup cleanup = [&] { unlink(temporary_path.c_str()); };
  RETURN_IF_ERROR(WriteFileRange(file, description, 0, prefix));
  uint64_t size = prefix.size();
  for (std::string bytes; file_offset < file_size_; bytes.clear()) {
    RETURN_IF_ERROR(AppendFileRange(file_, path_, file_offset,
                                    std::min<uint64_t>(kMiB, file_size_ - file_offset), bytes));
    RETURN_IF_ERROR(WriteFileRange(file, description, size, bytes));
    file_offset += bytes.size();
    size += bytes.size();
  }
  if (fdatasync(file.Get()) != 0) return MakeSystemError("sync", description);
  if (name_.empty()) name_ = temporary_path.substr(directory.size() + sizeof "/." - 1);
  std::string path = fmt::format("{}/{}", directory, name_);
  // Both directories may be the same one under different paths.
  std::error_code error;
  const bool is_moved = !path_.empty() && !std::filesystem::equivalent(path_, path, error);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("rename", description);
  }
  std::move(cleanup).Cancel();
  // The rename cannot be undone, so the new file is used even if its name is not durable.
  if (const Status status = SyncParentDirectory(path); !status.ok()) {
    PrintDiagnostic("warning: " + EscapeText(GetMessage(status)));
  }
  if (is_moved && path != path_) unlink(path_.c_str());
  path_ = std::move(path);
  file_ = std::move(file);
  file_size_ = size;
  synced_size_ = size;
  return OkStatus();
}

}  // namespace waybill
