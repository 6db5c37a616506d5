#include "cli/client/log_file.h"

#include <absl/time/clock.h>
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <regex>
#include <set>

#include "cli/client/input_dialect.h"
#include "common/hash.h"
#include "event/input/input_decoder.h"
#include "runtime/file_lease.h"

namespace waybill {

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
  RETURN_IF_ERROR(file.ReadHead());
  return file;
}

Status LogFile::SkipLeadingNuls() {
  const auto size = uint64_t(status_.st_size);
  start_offset_ = std::max<off_t>(lseek(file_.Get(), 0, SEEK_DATA), 0);
  for (std::string bytes; start_offset_ < size; bytes.clear()) {
    RETURN_IF_ERROR(ReadBytes(0, 4 * kKiB, bytes));
    const size_t index = bytes.find_first_not_of('\0');
    start_offset_ += bytes.empty() ? size : std::min(index, bytes.size());
    if (index != std::string::npos) break;
  }
  start_offset_ = std::min(start_offset_, size);
  return OkStatus();
}

Status LogFile::ReadHead() {
  RETURN_IF_ERROR(ReadBytes(0, std::min(kHeadSize, GetSize()), head_));
  const ContentEncoding encoding = *InputDecoder::DetectEncoding(head_, /*is_last=*/true);
  is_compressed_ = encoding != ContentEncoding::kIdentity;
  if (!is_compressed_) return OkStatus();
  // Enough for kHeadSize bytes of text, even in a zstd block of 128 KiB.
  std::string bytes;
  RETURN_IF_ERROR(ReadBytes(0, 4 * kHeadSize, bytes));
  const auto decompressor = Decompressor::Create(encoding, kMaxFileZstdWindowSize);
  head_.clear();
  std::string_view input = bytes;
  // The reader of the file reports any damage.
  while (head_.size() < kHeadSize && (!input.empty() || decompressor->HasPendingOutput()) &&
         decompressor->AppendOutput(input, kHeadSize - head_.size(), head_).ok()) {
  }
  return OkStatus();
}

Status LogFile::ReadBytes(uint64_t offset, size_t max_size, std::string& output) const {
  const size_t old_size = output.size();
  output.resize(old_size + max_size);
  const ssize_t size = TEMP_FAILURE_RETRY(
      pread(file_.Get(), output.data() + old_size, max_size, off_t(start_offset_ + offset)));
  output.resize(old_size + std::max<ssize_t>(size, 0));
  return size < 0 ? MakeSystemError("read", path_) : OkStatus();
}

StatusOr<LogPrefix> LogFile::ComputePrefix(uint64_t size) const {
  std::string head;
  std::string tail;
  const size_t tail_size = std::min(size, kTailSize);
  RETURN_IF_ERROR(AppendFileRange(file_, path_, start_offset_, std::min(size, kHeadSize), head));
  RETURN_IF_ERROR(AppendFileRange(file_, path_, start_offset_ + size - tail_size, tail_size, tail));
  return LogPrefix{size, ComputeChecksum(head), ComputeChecksum(tail)};
}

LogPrefix LogFile::ComputeWholePrefix() const {
  return {.size = head_.size(), .head_hash = ComputeChecksum(head_)};
}

bool LogFile::StartsWith(const LogPrefix& prefix) const {
  if (is_compressed_ || prefix.size > GetSize() ||
      ComputeChecksum(std::string_view(head_).substr(0, prefix.size)) != prefix.head_hash) {
    return false;
  }
  const StatusOr<LogPrefix> own_prefix = ComputePrefix(prefix.size);
  return own_prefix.ok() && *own_prefix == prefix;
}

bool LogFile::IsWithin(const LogPrefix& prefix) const {
  if (!is_compressed_ && GetSize() >= prefix.size) {
    return GetSize() == prefix.size && StartsWith(prefix);
  }
  return ComputeChecksum(head_) == prefix.head_hash;
}

bool LogFile::IsComplete() const {
  struct stat status{};
  return fstat(file_.Get(), &status) == 0 && status.st_size == status_.st_size &&
         absl::AbsDuration(absl::Now() - absl::TimeFromTimespec(status.st_mtim)) >=
             absl::Seconds(1) &&
         !IsOpenForWriting(file_);
}

StatusOr<std::vector<std::string>> ListRotatedPaths(const std::string& path) {
  static const std::regex kSuffixPattern(R"([-._]([0-9][-._:T0-9]*|old)(\.gz|\.zst)?)");
  const std::string directory = std::filesystem::path(path).remove_filename();
  const std::string live_name = std::filesystem::path(path).filename();
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir((directory + ".").c_str()), closedir);
  if (!listing) return MakeSystemError("list", "the directory of " + path);
  std::set<std::string> names;
  while (const dirent* const entry = readdir(listing.get())) {
    const std::string name = entry->d_name;
    if (name.starts_with(live_name) &&
        std::regex_match(name.substr(live_name.size()), kSuffixPattern)) {
      names.insert(name);
    }
  }
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    // A compressor removes its input only when its output is complete.
    const bool is_being_compressed = (name.ends_with(".gz") || name.ends_with(".zst")) &&
                                     names.contains(name.substr(0, name.rfind('.')));
    if (!is_being_compressed) paths.push_back(directory + name);
  }
  return paths;
}

}  // namespace waybill
