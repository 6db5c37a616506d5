#include "cli/client/input_lookahead.h"

#include <absl/time/clock.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace waybill {
namespace {

using std::chrono::milliseconds;
using std::chrono::nanoseconds;
using std::chrono::steady_clock;

constexpr size_t kReadSize = InputDecoder::kChunkSize;
// A live feed's events must not wait for its end.
constexpr milliseconds kMaxPipeWaitDuration(100);
constexpr size_t kMaxWithheldPipeSize = 64 * kMiB;

StatusOr<bool> PollFile(const FileDescriptor& file, std::string_view name, nanoseconds timeout) {
  pollfd request{.fd = file.Get(), .events = POLLIN};
  const int timeout_ms = std::max(int(std::chrono::ceil<milliseconds>(timeout).count()), 0);
  const int ready_count = TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms));
  if (ready_count < 0) return MakeSystemError("poll", name);
  return ready_count > 0;
}

std::pair<absl::Time, off_t> GetModificationTimeAndSize(const FileDescriptor& file) {
  struct stat status{};
  if (fstat(file.Get(), &status) != 0) return {};
  return {absl::TimeFromTimespec(status.st_mtim), status.st_size};
}

}  // namespace

InputLookahead::InputLookahead(FileDescriptor file, std::string name,
                               std::optional<BatchFormat> format, DecimalMark decimal_mark)
    : file_(std::move(file)),
      name_(std::move(name)),
      initial_time_and_size_(GetModificationTimeAndSize(file_)),
      decimal_mark_scan_(format, decimal_mark) {
  if (struct stat status{}; fstat(file_.Get(), &status) == 0 && S_ISREG(status.st_mode)) {
    if (const off_t offset = lseek(file_.Get(), 0, SEEK_CUR); offset >= 0) start_offset_ = offset;
  }
}

StatusOr<size_t> InputLookahead::AppendBytes(Deadline deadline, std::string& output) {
  if (returned_size_ == released_size_ && !is_scan_finished_) {
    ASSIGN_OR_RETURN(const bool is_readable, WaitForInput(deadline));
    if (is_readable) RETURN_IF_ERROR(ScanNextChunk());
    if (is_scan_finished_) RETURN_IF_ERROR(CheckNotOverwritten());
    if (wait_duration_ >= kMaxPipeWaitDuration && !is_scan_finished_) ReleaseBytes(read_size_);
  }
  return returned_size_ < released_size_ ? AppendReleasedBytes(output) : 0;
}

bool InputLookahead::IsFileGrowing() const {
  constexpr absl::Duration kMaxWriteInterval = absl::Seconds(1);
  const absl::Duration age = absl::Now() - initial_time_and_size_.first;
  absl::SleepFor(kMaxWriteInterval - absl::AbsDuration(age));
  // A preallocated or restarted copy changes without growing.
  return GetModificationTimeAndSize(file_) != initial_time_and_size_;
}

StatusOr<size_t> InputLookahead::AppendReleasedBytes(std::string& output) {
  const size_t size = std::min<uint64_t>(released_size_ - returned_size_, kReadSize);
  if (start_offset_) {
    ASSIGN_OR_RETURN(const std::string bytes, ReadRange(returned_size_, size));
    RETURN_IF_ERROR(CheckNotOverwritten());
    output += bytes;
    last_bytes_.erase(0, last_bytes_.size() - std::min(last_bytes_.size(), kReadSize - size));
    last_bytes_ += bytes;
  } else {
    output += std::string(pipe_bytes_.Subcord(0, size));
    pipe_bytes_.RemovePrefix(size);
  }
  returned_size_ += size;
  return size;
}

StatusOr<std::string> InputLookahead::ReadRange(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size;) {
    const ssize_t result =
        TEMP_FAILURE_RETRY(pread(file_.Get(), &bytes[index], size - index,
                                 start_offset_.value_or(0) + off_t(offset + index)));
    if (result < 0) return MakeSystemError("read", name_);
    if (result == 0)
      return MakeError(StatusCode::kAborted, "{} was truncated while it was read", name_);
    index += result;
  }
  return bytes;
}

Status InputLookahead::CheckNotOverwritten() const {
  ASSIGN_OR_RETURN(const std::string bytes,
                   ReadRange(returned_size_ - last_bytes_.size(), last_bytes_.size()));
  if (bytes == last_bytes_) return OkStatus();
  return MakeError(StatusCode::kAborted,
                   "{} was overwritten while it was read; ingest it again from its start", name_);
}

StatusOr<bool> InputLookahead::WaitForInput(Deadline deadline) {
  // Only an empty pipe counts as a wait, not the time for which this thread is preempted.
  StatusOr<bool> is_readable = PollFile(file_, name_, {});
  if (is_readable.value_or(true)) return is_readable;
  const Deadline start_time = steady_clock::now();
  is_readable =
      PollFile(file_, name_,
               std::min<nanoseconds>(deadline - start_time, kMaxPipeWaitDuration - wait_duration_));
  if (released_size_ < read_size_) wait_duration_ += steady_clock::now() - start_time;
  return is_readable;
}

Status InputLookahead::ScanNextChunk() {
  ASSIGN_OR_RETURN(const size_t size, AppendFromFile(file_, name_, kReadSize, unscanned_bytes_));
  if (!start_offset_)
    pipe_bytes_.Append(absl::string_view(unscanned_bytes_).substr(unscanned_bytes_.size() - size));
  read_size_ += size;
  const bool is_last = size == 0;
  if (!encoding_) {
    encoding_ = InputDecoder::DetectEncoding(unscanned_bytes_, is_last);
    if (!encoding_) return OkStatus();
    if (encoding_ != ContentEncoding::kIdentity) {
      decompressor_ = Decompressor::Create(*encoding_, kMaxWindowSize);
    }
  }
  decompression_status_ = ScanBytes(unscanned_bytes_, is_last);
  unscanned_bytes_.clear();
  is_scan_finished_ = is_last || !decompression_status_.ok();
  if (is_scan_finished_ || !decimal_mark_scan_.IsUndecided()) {
    ReleaseBytes(decompressor_ ? decompressor_->GetVerifiedInputSize() : read_size_);
  }
  if (is_scan_finished_) {
    decompressor_.reset();
  } else if (pipe_bytes_.size() > kMaxWithheldPipeSize) {
    released_size_ = std::max(released_size_, read_size_ - kMaxWithheldPipeSize);
  }
  return OkStatus();
}

Status InputLookahead::ScanBytes(std::string_view bytes, bool is_last) {
  if (!decompressor_) {
    decimal_mark_scan_.AddBytes(bytes, is_last);
    return OkStatus();
  }
  for (std::string text; !bytes.empty() || decompressor_->HasPendingOutput(); text.clear()) {
    const Status status = decompressor_->AppendOutput(bytes, InputDecoder::kChunkSize, text);
    decimal_mark_scan_.AddBytes(text, /*is_last=*/false);  // It may end an intact member.
    RETURN_IF_ERROR(status);
  }
  if (!is_last) return OkStatus();
  RETURN_IF_ERROR(decompressor_->CheckEndOfStream());
  decimal_mark_scan_.AddBytes({}, is_last);
  return OkStatus();
}

void InputLookahead::ReleaseBytes(uint64_t size) {
  if (size <= released_size_) return;
  released_size_ = size;
  wait_duration_ = {};
}

}  // namespace waybill
