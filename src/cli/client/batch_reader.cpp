#include "cli/client/batch_reader.h"

#include <poll.h>
#include <unistd.h>

#include <chrono>

namespace waybill {
namespace {

using std::chrono::steady_clock;

constexpr size_t kReadSize = 256 * kKiB;
constexpr std::chrono::milliseconds kMaxBatchDelay(200);

}  // namespace

BatchReader::BatchReader(FileDescriptor file, std::string name, BatchFormat format,
                         size_t max_line_count)
    : file_(std::move(file)),
      name_(std::move(name)),
      format_(format),
      max_line_count_(max_line_count) {}

StatusOr<std::string> BatchReader::ReadBatch() {
  const auto deadline = steady_clock::now() + kMaxBatchDelay;
  while (true) {
    if (format_ == BatchFormat::kNdjson) ScanLines();
    if (IsBatchFull()) return TakeBatch(lines_end_);
    if (buffer_.size() - lines_end_ > kMaxBatchSize) {
      if (line_count_ > 0) return TakeBatch(lines_end_);
      return format_ == BatchFormat::kJson
                 ? MakeError(StatusCode::kOutOfRange,
                             "{}: a JSON document is limited to {} MiB; convert it to NDJSON",
                             name_, kMaxBatchSize / kMiB)
                 : MakeError(StatusCode::kOutOfRange, "{}: line {}: longer than {} MiB", name_,
                             next_line_number_, kMaxBatchSize / kMiB);
    }
    if (has_reached_end_) return TakeBatch(buffer_.size());
    if (steady_clock::now() >= deadline) return TakeBatch(lines_end_);
    RETURN_IF_ERROR(FillBuffer());
  }
}

void BatchReader::ScanLines() {
  while (!IsBatchFull()) {
    const size_t newline_offset = buffer_.find('\n', scan_offset_);
    if (newline_offset == std::string::npos) {
      scan_offset_ = buffer_.size();
      return;
    }
    lines_end_ = scan_offset_ = newline_offset + 1;
    ++line_count_;
  }
}

bool BatchReader::IsBatchFull() const {
  return line_count_ >= max_line_count_ || lines_end_ - offset_ >= kTargetBatchBytes;
}

Status BatchReader::FillBuffer() {
  pollfd request{.fd = file_.Get(), .events = POLLIN};
  const int ready_count = TEMP_FAILURE_RETRY(poll(&request, 1, kMaxBatchDelay.count()));
  if (ready_count < 0) return MakeSystemError("poll", name_);
  if (ready_count == 0) return OkStatus();
  buffer_.erase(0, offset_);
  lines_end_ -= offset_;
  scan_offset_ -= offset_;
  offset_ = 0;
  ASSIGN_OR_RETURN(const size_t size, AppendFromFile(file_, name_, kReadSize, buffer_));
  has_reached_end_ = size == 0;
  return OkStatus();
}

std::string BatchReader::TakeBatch(size_t end_offset) {
  std::string batch = buffer_.substr(offset_, end_offset - offset_);
  next_line_number_ += std::exchange(line_count_, 0);
  offset_ = lines_end_ = end_offset;
  scan_offset_ = std::max(scan_offset_, end_offset);
  return batch;
}

}  // namespace waybill
