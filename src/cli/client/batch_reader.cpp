#include "cli/client/batch_reader.h"

#include <algorithm>
#include <span>

#include "event/event_limits.h"

namespace waybill {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kMaxBatchDelay(200);
// A stored event repeats the names of its extra columns, and must fit in a batch with them.
constexpr size_t kMaxRepeatedHeaderBytes = kMaxBatchSize / 8;
// A node selects the encoding by the first bytes of a body, which an invalid line must not supply.
constexpr std::string_view kNdjsonPrefix = "  ";

}  // namespace

const RecordPosition& PositionMap::FindPosition(uint64_t body_line) const {
  const auto next = std::ranges::upper_bound(entries_.begin() + 1, entries_.end(), body_line, {},
                                             [](const auto& entry) { return entry.first; });
  return std::prev(next)->second;
}

PositionMap PositionMap::SplitOff(size_t index) {
  PositionMap tail;
  const uint64_t skipped_line_count = entries_[index].first - entries_.front().first;
  for (const auto& [body_line, position] : std::span(entries_).subspan(index)) {
    tail.AddRecord(body_line - skipped_line_count, position);
  }
  entries_.resize(index);
  return tail;
}

InputBatch InputBatch::SplitOffHalf() {
  const size_t index = record_offsets.size() / 2;
  const size_t prefix_size = record_offsets.front();
  const size_t split_offset = record_offsets[index];
  InputBatch tail{.format = format,
                  .body = body.substr(0, prefix_size) + body.substr(split_offset),
                  .positions = positions.SplitOff(index)};
  for (const size_t offset : std::span(record_offsets).subspan(index)) {
    tail.record_offsets.push_back(offset - split_offset + prefix_size);
  }
  record_offsets.resize(index);
  body.resize(split_offset);
  if (format == BatchFormat::kJson) body.replace(body.rfind(','), std::string::npos, "]");
  return tail;
}

BatchReader::BatchReader(FileDescriptor file, std::string name, std::optional<BatchFormat> format,
                         size_t max_event_count, DecimalMark decimal_mark)
    : input_(std::move(file), name, format, decimal_mark),
      name_(std::move(name)),
      max_event_count_(max_event_count),
      decimal_mark_(decimal_mark),
      reader_(format, std::nullopt, InputLookahead::kMaxWindowSize) {}

StatusOr<InputBatch> BatchReader::ReadBatch() {
  InputBatch batch;
  if (error_.ok()) error_ = FillBatch(batch);
  if (batch.positions.GetRecordCount() == 0 || point_check_.HasFailed()) RETURN_IF_ERROR(error_);
  if (!batch.body.empty()) batch.body += batch.format == BatchFormat::kJson ? ']' : '\n';
  last_body_size_ = batch.body.size();
  return batch;
}

uint64_t BatchReader::GetNextLine() const {
  return record_ ? record_->position.line : reader_.GetLine();
}

Status BatchReader::FillBatch(InputBatch& batch) {
  const Deadline deadline = steady_clock::now() + kMaxBatchDelay;
  while (!IsBatchFull(batch)) {
    RETURN_IF_ERROR(ReadRecord(deadline));
    if (!record_) break;
    // The unwritten range of a growing file must end the input instead of being one rejection.
    if (!record_->text.empty()) RETURN_IF_ERROR(CheckRowEnd(*record_));
    if (const Status status = ValidateRecord(*record_); !status.ok()) {
      if (!batch.body.empty()) break;
      batch.positions.AddRecord(1, record_->position);
      batch.event_error = status;
      record_.reset();
      break;
    }
    RETURN_IF_ERROR(CheckDecimalMarks(*record_));
    AppendRecord(*record_, batch);
    record_.reset();
  }
  return OkStatus();
}

Status BatchReader::ReadRecord(Deadline deadline) {
  while (!record_) {
    Record record;
    const StatusOr<bool> has_record = reader_.ReadRecord(record);
    if (!has_record.ok()) return AddContext(has_record.status(), name_);
    if (*has_record) {
      record_ = record;
    } else if (reader_.IsAtEnd() || steady_clock::now() >= deadline) {
      is_at_end_ = reader_.IsAtEnd();
      break;
    } else if (!reader_.DecodeInput(undecoded_bytes_, is_file_at_end_)) {
      RETURN_IF_ERROR(ReadFile(deadline));
    }
  }
  return OkStatus();
}

Status BatchReader::ReadFile(Deadline deadline) {
  if (input_.IsAtEnd()) {
    is_file_at_end_ = true;
    const RecordPosition position{.line = reader_.GetLine()};
    return AddContext(AddContext(input_.GetDecompressionStatus(), position.FormatText()), name_);
  }
  bytes_.erase(0, bytes_.size() - undecoded_bytes_.size());
  ASSIGN_OR_RETURN(const size_t size, input_.AppendBytes(deadline, bytes_));
  undecoded_bytes_ = bytes_;
  read_byte_count_ += size;
  return OkStatus();
}

Status BatchReader::ValidateRecord(const Record& record) const {
  if (record.text.empty()) return record.MakeSizeError();
  // A producer without O_APPEND leaves a hole before its first row after a truncation.
  if (record.text.starts_with('\0') && reader_.GetFormat() == BatchFormat::kCsv &&
      !reader_.GetCsvHeader().marker_index) {
    return absl::InvalidArgumentError(
        "the row starts with a NUL byte, as after a copytruncate rotation; remove those bytes, or "
        "quote the cell to store them");
  }
  return OkStatus();
}

// A pipe also ends when its producer dies, and a CSV row with a truncated last cell looks valid.
// A last quote may be half of an escaped one, and a compressor ends its stream normally then.
Status BatchReader::CheckRowEnd(const Record& record) const {
  const bool lacks_line_end = reader_.IsAtEnd() && reader_.GetUnreadSize() == 0;
  // The unwritten ranges of a preallocated file read as NUL bytes, which join two partial rows.
  const bool may_have_gap =
      input_.IsRegularFile() && record.text.find('\0') != std::string_view::npos;
  if (reader_.GetFormat() != BatchFormat::kCsv || !(lacks_line_end || may_have_gap))
    return OkStatus();
  if (input_.IsRegularFile()) {
    if (!input_.IsFileGrowing()) return OkStatus();
    return MakeError(StatusCode::kAborted,
                     "{}: {}: the file is still being written, so this row may be truncated; "
                     "ingest it again once it is complete",
                     name_, record.position.FormatText());
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{}: {}: the pipe has ended without a line end, so this row may be truncated; "
                   "if it is complete, append a line end or pass the file by its name",
                   name_, record.position.FormatText());
}

Status BatchReader::CheckDecimalMarks(const Record& record) {
  Status status = CheckRecordDecimalMarks(reader_, record, decimal_mark_, point_check_).status();
  if (point_check_.HasAmbiguousPoint()) status.Update(input_.GetDecimalMarkStatus());
  return AddContext(status, name_);
}

// Each record starts a line of the body.
void BatchReader::AppendRecord(const Record& record, InputBatch& batch) {
  if (batch.body.empty()) {
    batch.format = reader_.GetFormat();
    batch.body.reserve(last_body_size_ + last_body_size_ / 8);
    body_line_ = 1;
    if (batch.format == BatchFormat::kJson) batch.body += '[';
    if (batch.format == BatchFormat::kNdjson) batch.body += kNdjsonPrefix;
    if (batch.format == BatchFormat::kCsv) {
      batch.is_marked_csv = reader_.GetCsvHeader().marker_index.has_value();
      batch.body += reader_.GetCsvHeader().FormatLines();
      body_line_ += reader_.GetCsvHeader().GetFormattedLineCount();
    }
  } else {
    batch.body += batch.format == BatchFormat::kJson ? ",\n" : "\n";
  }
  batch.record_offsets.push_back(batch.body.size());
  batch.body += record.text;
  batch.positions.AddRecord(body_line_, record.position);
  body_line_ += record.line_count;
}

bool BatchReader::IsBatchFull(const InputBatch& batch) const {
  const size_t event_count = batch.positions.GetRecordCount();
  return event_count >= max_event_count_ || batch.body.size() >= kTargetBatchBytes ||
         (batch.format == BatchFormat::kCsv &&
          event_count * reader_.GetCsvHeader().text.size() >= kMaxRepeatedHeaderBytes);
}

}  // namespace waybill
