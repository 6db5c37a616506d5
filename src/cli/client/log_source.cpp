#include "cli/client/log_source.h"

#include <thread>

namespace waybill {
namespace {

// Unlike inotify, polling also works on a network file system.
constexpr std::chrono::milliseconds kPollInterval(10);
constexpr std::string_view kPadding = "    ";

}  // namespace

LogSource::LogSource(std::shared_ptr<const LogFile> file, std::string live_path,
                     const LogPrefix& prefix)
    : file_(std::move(file)),
      live_path_(std::move(live_path)),
      read_prefix_(prefix),
      start_offset_(prefix.size),
      taken_offset_(prefix.size),
      padding_(prefix.size > 0 || file_->GetSize() < kPadding.size() ? kPadding : "") {}

Status LogSource::ReadAhead(Deadline /*deadline*/, std::string& output) {
  if (!std::exchange(has_read_padding_, true)) {
    output += padding_;
    return OkStatus();
  }
  std::string bytes;
  RETURN_IF_ERROR(file_->ReadBytes(read_prefix_.size, kReadSize, bytes));
  if (bytes.empty()) {
    if (live_path_.empty()) {
      has_read_complete_file_ = read_prefix_.size == file_->GetSize() && file_->IsComplete();
    }
    if (!IsStillLive()) return PauseReading();
    std::this_thread::sleep_for(kPollInterval);
    return OkStatus();
  }
  // In this order, so that a truncation before either read shows.
  const StatusOr<LogPrefix> prefix = file_->ComputePrefix(read_prefix_.size + bytes.size());
  if (!IsIntact() || absl::IsOutOfRange(prefix.status())) return PauseReading();
  ASSIGN_OR_RETURN(read_prefix_, prefix);
  output += bytes;
  return OkStatus();
}

Status LogSource::TakeBytes(size_t size, std::string& output) {
  if (!std::exchange(has_taken_padding_, true)) {
    WAYBILL_CHECK(size >= padding_.size());
    output += padding_;
    size -= padding_.size();
  }
  std::string bytes;
  RETURN_IF_ERROR(file_->ReadBytes(taken_offset_, size, bytes));
  if (bytes.size() < size || !IsIntact()) return PauseReading();
  taken_offset_ += size;
  output += bytes;
  return OkStatus();
}

bool LogSource::IsIntact() const {
  if (read_prefix_.size == 0) return true;
  const StatusOr<LogPrefix> prefix = file_->ComputePrefix(read_prefix_.size);
  return prefix.ok() && *prefix == read_prefix_;
}

Status LogSource::PauseReading() {
  is_paused_ = true;
  return absl::AbortedError("the file is rotated");
}

bool LogSource::IsStillLive() const {
  struct stat status{};
  return stat(live_path_.c_str(), &status) == 0 && file_->IsSameFile(status) &&
         uint64_t(status.st_size) >= read_prefix_.size;
}

}  // namespace waybill
