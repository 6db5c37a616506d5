#include "cli/client/log_file.h"

#include <absl/strings/strip.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <filesystem>

#include "common/hash.h"
#include "event/input/input_decoder.h"

namespace waybill {

LogFileVersion GetLogFileVersion(const struct stat& status) {
  return {status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec,
          status.st_mtim.tv_nsec};
}

StatusOr<LogFile> LogFile::Open(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenFileDescriptor(path, O_RDONLY | O_NONBLOCK));
  return Inspect(std::move(descriptor), path);
}

StatusOr<LogFile> LogFile::Reopen() const {
  FileDescriptor descriptor(fcntl(file_.Get(), F_DUPFD_CLOEXEC, 0));
  if (descriptor.Get() < 0) return MakeSystemError("reopen", path_);
  return Inspect(std::move(descriptor), path_);
}

StatusOr<LogFile> LogFile::Inspect(FileDescriptor descriptor, std::string path) {
  LogFile file(std::move(descriptor), std::move(path));
  if (fstat(file.file_.Get(), &file.status_) != 0) return MakeSystemError("inspect", file.path_);
  if (!S_ISREG(file.status_.st_mode)) {
    return MakeError(StatusCode::kInvalidArgument, "--follow: {} is not a regular file",
                     file.path_);
  }
  RETURN_IF_ERROR(file.SkipLeadingNuls());
  std::string signature;
  RETURN_IF_ERROR(file.ReadBytes(0, std::min<uint64_t>(file.size_, 4), signature));
  file.encoding_ = *InputDecoder::DetectEncoding(signature, /*is_last=*/true);
  if (!file.IsCompressed()) RETURN_IF_ERROR(file.SkipTrailingNuls());
  ASSIGN_OR_RETURN(PrefixBuilder ends, file.ReadEnds(file.size_));
  if (ends.head.size() < std::min(file.size_, LogPrefix::kHeadSize) ||
      ends.tail.size() < std::min(file.size_, LogPrefix::kTailSize)) {
    file.size_ = 0;  // It has just been truncated.
    return file;
  }
  file.head_ = std::move(ends.head);
  file.tail_ = std::move(ends.tail);
  return file;
}

Status LogFile::SkipLeadingNuls() {
  const auto file_size = uint64_t(status_.st_size);
  const off_t data_offset = lseek(file_.Get(), 0, SEEK_DATA);
  start_offset_ = data_offset < 0 && errno == ENXIO ? file_size : std::max<off_t>(data_offset, 0);
  for (std::string bytes; start_offset_ < file_size; bytes.clear()) {
    RETURN_IF_ERROR(ReadBytes(0, 16 * kKiB, bytes));
    const size_t index = bytes.find_first_not_of('\0');
    start_offset_ += bytes.empty() ? file_size : std::min(index, bytes.size());
    if (index != std::string::npos) break;
  }
  start_offset_ = std::min(start_offset_, file_size);
  size_ = file_size - start_offset_;
  return OkStatus();
}

Status LogFile::SkipTrailingNuls() {
  // Finds a last hole without reading it.
  for (auto offset = off_t(start_offset_); offset >= 0 && offset < status_.st_size;) {
    const off_t hole_offset = lseek(file_.Get(), offset, SEEK_HOLE);
    if (hole_offset < 0 || hole_offset >= status_.st_size) break;
    offset = lseek(file_.Get(), hole_offset, SEEK_DATA);
    if (offset < 0 && errno == ENXIO) size_ = hole_offset - start_offset_;
  }
  for (std::string bytes; size_ > 0; bytes.clear()) {
    const size_t chunk_size = std::min<uint64_t>(size_, 16 * kKiB);
    size_ -= chunk_size;
    RETURN_IF_ERROR(ReadBytes(size_, chunk_size, bytes));
    const size_t index = bytes.find_last_not_of('\0');
    if (index == std::string::npos) continue;
    size_ += index + 1;
    break;
  }
  return OkStatus();
}

LogFileId LogFile::ReadId() const {
  struct statx status{};
  if (statx(file_.Get(), "", AT_EMPTY_PATH, STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0) {
    status.stx_btime = {};
  }
  // A birth time has a resolution of milliseconds, and some file systems have only one of the two.
  uint64_t version = 0;
  if (ioctl(file_.Get(), FS_IOC_GETVERSION, &version) != 0) version = 0;
  return {status_.st_ino,
          (uint64_t(status.stx_btime.tv_sec) * 1'000'000'000 + status.stx_btime.tv_nsec) ^ version};
}

std::string LogFile::ReadPath() const {
  std::error_code error;
  const std::string path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file_.Get()), error);
  return std::string(absl::StripSuffix(path, " (deleted)"));
}

bool LogFile::IsUnchanged() const {
  struct stat status{};
  return fstat(file_.Get(), &status) == 0 &&
         GetLogFileVersion(status) == GetLogFileVersion(status_);
}

uint64_t LogFile::ComputeStamp() const {
  const std::string text =
      fmt::format("{} {} {} {}", size_, status_.st_mtim.tv_sec, status_.st_mtim.tv_nsec, tail_);
  return ComputeChecksum(text, ComputeChecksum(head_)) | 1;
}

uint64_t LogFile::ComputeContentStamp() const {
  return ComputeChecksum(tail_, ComputeChecksum(head_, size_)) | 1;
}

Status LogFile::ReadBytes(uint64_t offset, size_t max_size, std::string& output) const {
  const size_t old_size = output.size();
  output.resize(old_size + max_size);
  const ssize_t size = TEMP_FAILURE_RETRY(
      pread(file_.Get(), output.data() + old_size, max_size, off_t(start_offset_ + offset)));
  output.resize(old_size + std::max<ssize_t>(size, 0));
  return size < 0 ? MakeSystemError("read", path_) : OkStatus();
}

StatusOr<PrefixBuilder> LogFile::ReadEnds(uint64_t size) const {
  PrefixBuilder ends{.size = size};
  const size_t tail_size = std::min(size, LogPrefix::kTailSize);
  // In this order, so that the head shows a truncation before either read.
  RETURN_IF_ERROR(ReadBytes(size - tail_size, tail_size, ends.tail));
  RETURN_IF_ERROR(ReadBytes(0, std::min(size, LogPrefix::kHeadSize), ends.head));
  return ends;
}

StatusOr<bool> LogFile::HasEnds(const LogPrefix& prefix) const {
  ASSIGN_OR_RETURN(const PrefixBuilder ends, ReadEnds(prefix.size));
  return prefix.Matches(MakeLogPrefix(prefix.size, ends.head, ends.tail));
}

}  // namespace waybill
