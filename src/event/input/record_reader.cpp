#include "event/input/record_reader.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "common/large_buffer.h"
#include "event/event_limits.h"
#include "event/event_parser.h"
#include "event/input/csv_cells.h"
#include "event/input/joined_events.h"
#include "event/json_text.h"
#include "event/utf8.h"

namespace waybill {
namespace {

// A spreadsheet saves an empty row as delimiters, some with quotes between them.
bool IsBlankCsvRow(std::string_view text, std::string_view delimiters) {
  return std::ranges::all_of(text, [delimiters](char character) {
    return character == '"' || IsJsonWhitespace(character) ||
           std::ranges::count(delimiters, character) > 0;
  });
}

// Every spelling of a time has as many consecutive digits.
bool HasYear(std::string_view text) {
  constexpr int kYearSize = 4;
  return !std::ranges::search_n(text, kYearSize, true, {}, absl::ascii_isdigit).empty();
}

// Whether the name at cell_index can start the time of a row on the header's line. A row's first
// cell is joined to the last name, so only there can letters precede the time, and the row's other
// cells then follow.
bool IsTimeOfJoinedRow(const CsvHeader& header, std::span<const std::string_view> names,
                       size_t cell_index) {
  constexpr size_t kMaxTimeSize = 64;
  const std::string_view name = names[cell_index];
  const size_t time_index = header.time_indexes.front();
  const size_t row_size = names.size() - cell_index;
  const bool can_start_row = time_index == 0 && header.id_index < cell_index && row_size > 1;
  std::vector<std::string_view> time_cells;
  for (const size_t index : header.time_indexes) {
    const size_t shifted_index = cell_index + index - time_index;  // It may wrap around.
    time_cells.push_back(shifted_index < names.size() ? names[shifted_index] : "");
  }
  const auto is_letter = [](unsigned char byte) {
    return absl::ascii_isalpha(byte) || !absl::ascii_isascii(byte);
  };
  for (size_t index = name.size() - std::min(name.size(), kMaxTimeSize); index < name.size();
       ++index) {
    time_cells.front() = name.substr(index);
    if (!header.layout->is_time(time_cells)) continue;
    const bool is_numbered_name = std::ranges::any_of(name.substr(0, index), is_letter) &&
                                  std::ranges::all_of(name.substr(index), absl::ascii_isdigit);
    // The row may lack cells, but no tool joins lines with an underscore.
    return !is_numbered_name ||
           (can_start_row && (row_size > cell_index || name[index - 1] != '_'));
  }
  return false;
}

bool HasJoinedRow(const CsvHeader& header) {
  std::vector<std::string_view> names(header.columns.size());
  for (const CsvColumn& column : header.columns) names[column.cell_index] = column.name;
  for (size_t index = 0; index < names.size() && !header.time_indexes.empty(); ++index) {
    if (IsTimeOfJoinedRow(header, names, index)) return true;
  }
  return false;
}

// Returns whether any text remains. Concatenated files have byte order marks on later lines.
bool TrimLine(Record& record) {
  if (record.text.empty()) return true;
  // What remains must not be blank to the node that `waybill ingest` sends it to.
  std::string_view text = record.text;
  for (size_t size = 0; std::exchange(size, text.size()) != text.size();) {
    text = RemoveByteOrderMark(text);
    while (!text.empty() && IsJsonWhitespace(text[0])) text.remove_prefix(1);
  }
  record.readable_size -= record.text.size() - text.size();
  record.text = TrimTrailingWhitespace(text);
  record.size = record.text.size();
  return record.size > 0;
}

}  // namespace

RecordReader::RecordReader(std::optional<BatchFormat> format,
                           std::optional<ContentEncoding> encoding, size_t max_window_size,
                           CsvEscapes escapes)
    : format_(format),
      escapes_(escapes),
      can_borrow_input_(encoding == ContentEncoding::kIdentity),
      decoder_(encoding, max_window_size) {
  if (format_) splitter_.emplace(*format_, *layout_);
}

// After an oversized record, the buffer has several MiB, which the allocator would retain.
RecordReader::~RecordReader() { FreeBuffer(buffer_); }

void RecordReader::SetLayout(SharedRecordLayout layout) {
  layout_ = std::move(layout);
  if (format_) splitter_.emplace(*format_, *layout_);
}

void RecordReader::ResumeInput(uint64_t line, std::optional<CsvHeader> csv_header) {
  if (!splitter_) return;  // The other reader has read no record either.
  splitter_->SetLine(line);
  if (!csv_header || format_ != BatchFormat::kCsv) return;
  csv_header_ = std::move(csv_header);
  has_csv_row_ = true;
  splitter_->SetCsvDelimiter(csv_header_->delimiter);
  SelectCsvEscapes().IgnoreError();  // The other reader has reported it.
}

void RecordReader::SkipThroughLine(uint64_t line) {
  line_skipper_.emplace(BatchFormat::kNdjson, *layout_).SetLine(splitter_->GetLine());
  last_skipped_line_ = line;
  splitter_->SetLine(line);
}

void RecordReader::SkipLines() {
  for (Record line; line_skipper_->SplitRecord(text_, is_at_end_, line).value_or(false);) {
    if (line.position.line >= last_skipped_line_) return line_skipper_.reset();
  }
}

StatusOr<bool> RecordReader::ReadRecord(Record& record) {
  if (line_skipper_) SkipLines();
  StatusOr<bool> has_record = SplitEvent(record);
  if (should_retain_text_ && has_record.value_or(false)) MoveRestartPoint(record);
  return has_record;
}

void RecordReader::MoveRestartPoint(const Record& record) {
  restart_offset_.reset();
  // The first character must select the same format again.
  if (!csv_header_ && !record.text.starts_with('{')) return;
  restart_head_.clear();
  if (format_ == BatchFormat::kJson) restart_head_ = record.position.array_index ? "[" : "[]";
  restart_offset_ = (csv_header_ ? GetRetainedText() : record.text).data() - buffer_.data();
}

// The decoder may reach the end of a frame only many chunks after the last record. JSON needs that
// record, to select the format and to precede a comma.
void RecordReader::DiscardText(size_t size) {
  if (restart_offset_ && *restart_offset_ < size && !csv_header_) {
    restart_head_.append(buffer_, *restart_offset_, size - *restart_offset_);
    restart_head_.resize(TrimTrailingWhitespace(restart_head_).size());
    restart_head_ += '\n';
    if (restart_head_.size() > kMaxBatchSize) restart_offset_.reset();
  }
  if (restart_offset_) *restart_offset_ -= std::min(*restart_offset_, size);
  buffer_.erase(0, size);
}

StatusOr<bool> RecordReader::SplitEvent(Record& record) {
  while (splitter_ && !line_skipper_) {
    ASSIGN_OR_RETURN(const bool has_record, splitter_->SplitRecord(text_, is_at_end_, record));
    if (!has_record) break;
    if (format_ == BatchFormat::kJson) return true;
    if (format_ == BatchFormat::kNdjson) {
      if (TrimLine(record)) return true;
      continue;
    }
    StatusOr<bool> is_event = ClassifyCsvRecord(record);
    // Earlier releases stored the byte, so removing it would store a resent row twice.
    if (is_event.value_or(false) && record.text.size() > 1 && record.text.ends_with('\x1a') &&
        record.is_unterminated) {
      is_event = absl::InvalidArgumentError(
          "the input ends with Ctrl-Z (0x1A), as from the Windows copy command; remove it, or "
          "append a line end if it belongs to the cell");
    }
    if (!is_event.ok()) {
      failed_line_ = record.position.line;
      return AddContext(is_event.status(), record.position.FormatText());
    }
    has_csv_row_ |= *is_event;
    if (*is_event) return true;
  }
  if (is_at_end_ && csv_header_ && !has_csv_row_ && HasJoinedRow(*csv_header_)) {
    failed_line_ = 1;
    return absl::InvalidArgumentError(
        "line 1: the CSV has no row, but its header contains a time; put each row on its own line");
  }
  if (decoder_error_.ok()) return false;
  return AddContext(decoder_error_, RecordPosition{.line = GetLine()}.FormatText());
}

bool RecordReader::DecodeInput(std::string_view& input, bool is_last) {
  if (std::exchange(can_borrow_input_, false) && is_last && InputDecoder::IsPlainText(input)) {
    text_ = RemoveByteOrderMark(std::exchange(input, {}));
    is_at_end_ = true;
  } else {
    const size_t retained_size = GetRetainedSize();
    DiscardText(buffer_.size() - text_.size() - retained_size);
    const StatusOr<bool> has_progress = decoder_.DecodeChunk(input, is_last, buffer_);
    text_ = std::string_view(buffer_).substr(retained_size);
    if (!has_progress.value_or(true)) return false;
    decoder_error_ = has_progress.status();
    is_at_end_ = has_progress.ok() && decoder_.IsAtEnd();
  }
  if (!format_) DetectFormat();
  return true;
}

size_t RecordReader::GetRetainedSize() const {
  return should_retain_text_ && splitter_ ? splitter_->GetRemovedSize() : 0;
}

size_t RecordReader::GetUnreadSize() const {
  const bool is_within_record = splitter_ && splitter_->IsWithinRecord();
  return (is_within_record ? splitter_->GetRemovedSize() : 0) + text_.size() +
         decoder_.GetPendingSize();
}

std::string_view RecordReader::GetRetainedText() const {
  return {text_.data() - GetRetainedSize(), text_.size() + GetRetainedSize()};
}

std::optional<std::string> RecordReader::EncodeRestartPrefix(uint64_t consumed_size,
                                                             std::string_view csv_rows) const {
  if (!restart_offset_ || !decoder_.CanRestart(consumed_size)) return std::nullopt;
  std::string text = csv_header_ ? csv_header_->FormatLines().append(csv_rows) : restart_head_;
  return decoder_.EncodeRestartPrefix(text.append(buffer_, *restart_offset_));
}

std::string RecordReader::TakeRetainedText() {
  std::string text(GetRetainedText());
  if (!decoder_error_.ok()) text += decoder_.StopConversion();
  buffer_.clear();
  text_ = buffer_;
  splitter_.reset();
  restart_offset_.reset();
  return text;
}

size_t RecordReader::GetMemorySize() const {
  const size_t header_size =
      csv_header_ ? 3 * csv_header_->text.size() +
                        csv_header_->columns.capacity() * (sizeof(CsvColumn) + sizeof(std::string))
                  : 0;
  return decoder_.GetMemorySize() + buffer_.capacity() + header_size + csv_cells_.GetMemorySize();
}

void RecordReader::DetectFormat() {
  const auto* const first = std::ranges::find_if_not(text_, IsJsonWhitespace);
  // Unlimited leading white space is not buffered.
  if (first == text_.end() && text_.size() < kMaxEventSize) return;
  format_ = first == text_.end() || *first == '{' ? BatchFormat::kNdjson
            : *first == '['                       ? BatchFormat::kJson
                                                  : BatchFormat::kCsv;
  splitter_.emplace(*format_, *layout_);
}

StatusOr<bool> RecordReader::ClassifyCsvRecord(Record& record) {
  if (csv_header_) return ClassifyCsvRow(record);
  if (record.size > kMaxEventSize) {
    return MakeError(StatusCode::kOutOfRange, "the CSV header has {} bytes; the limit is {}",
                     record.size, kMaxEventSize);
  }
  if (IsBlankCsvRow(record.text, kCsvDelimiters)) return false;
  if (is_at_end_ && text_.empty() && HasYear(record.text)) {
    return absl::InvalidArgumentError(
        "the CSV has no line end, so its rows would be read as its header; with curl, use "
        "--data-binary instead of -d");
  }
  if (!declared_delimiter_) {
    ASSIGN_OR_RETURN(declared_delimiter_, ParseDelimiterLine(record.text));
    if (declared_delimiter_) return false;
  }
  ASSIGN_OR_RETURN(csv_header_, ParseCsvHeader(record.text, declared_delimiter_, layout_));
  csv_header_->line_count = record.line_count;
  if (record.line_count > 1) {
    RETURN_IF_ERROR(CheckSingleCsvRow(record.text, *csv_header_, /*cells=*/{}));
  }
  splitter_->SetCsvDelimiter(csv_header_->delimiter);
  RETURN_IF_ERROR(SelectCsvEscapes());
  return false;
}

Status RecordReader::SelectCsvEscapes() {
  if (csv_header_->marker_index) escapes_ = CsvEscapes::kNone;
  if (escapes_ != CsvEscapes::kBackslash) return OkStatus();
  splitter_->EnableCsvEscapes();
  if (csv_header_->text.find_first_of("\"\\") == std::string::npos) return OkStatus();
  return absl::InvalidArgumentError(
      "the CSV header has a quote or a backslash, but backslash_escapes=true needs plain names and "
      "unquoted cells; export the file without quotes, or without escapes");
}

StatusOr<bool> RecordReader::ClassifyCsvRow(Record& record) {
  const CsvHeader& header = *csv_header_;
  // Waybill's own CSV has the NUL bytes of its events. A file system omits whole sectors.
  constexpr size_t kSectorSize = 512;
  RETURN_IF_ERROR(record.CheckNoNulRange(header.marker_index ? kSectorSize : kMinNulRangeSize));
  if (record.size > (header.marker_index ? kMaxExportedEventSize : kMaxEventSize)) {
    record.text = {};
    csv_cells_error_ = record.MakeSizeError();
  } else {
    if (IsBlankCsvRow(RemoveByteOrderMark(record.text), {&header.delimiter, 1})) return false;
    csv_cells_error_ = SplitCsvRow(record);
    ASSIGN_OR_RETURN(const bool is_header, IsRepeatedHeader(RemoveByteOrderMark(record.text),
                                                            csv_cells_.GetCells(), header));
    if (is_header) return false;
    if (!csv_cells_error_.ok()) RETURN_IF_ERROR(CheckNoAppendedHeader(record.text, header));
  }
  if (record.line_count > 1) RETURN_IF_ERROR(CheckMultilineRow(record));
  if (escapes_ != CsvEscapes::kUnstated) return true;
  if (Status status = csv_cells_.CheckUnquotedCells(record.text, header.delimiter); !status.ok()) {
    // If the line end is escaped, the next line is only a fragment of a row.
    if (record.text.ends_with('\\')) return status;
    csv_cells_error_ = std::move(status);
  }
  return true;
}

// A stray quote may have joined valid rows, which one rejection would not account for.
Status RecordReader::CheckMultilineRow(const Record& record) const {
  RETURN_IF_ERROR(csv_cells_error_);
  // Waybill's own quotes are right, whatever text they enclose.
  if (csv_header_->marker_index) return OkStatus();
  const Status status = CheckSingleCsvRow(record.text, *csv_header_, csv_cells_.GetCells());
  return status.ok() ? status : record.AddLineCount(status);
}

Status RecordReader::SplitCsvRow(const Record& record) {
  const Status status = escapes_ == CsvEscapes::kBackslash
                            ? csv_cells_.SplitEscapedCells(record.text, csv_header_->delimiter)
                            : csv_cells_.SplitCells(record.text, csv_header_->delimiter);
  if (!status.ok()) return record.AddLineCount(status);
  const size_t cell_count = csv_cells_.GetCellCount();
  const size_t column_count = csv_header_->columns.size();
  if (cell_count == column_count) return OkStatus();
  return record.AddLineCount(MakeError(
      StatusCode::kInvalidArgument, "the row has {} cells, but the header has {} columns{}",
      cell_count, column_count,
      cell_count > column_count ? "; a cell that contains the delimiter needs quotes" : ""));
}

StatusOr<std::span<const std::string_view>> RecordReader::GetCsvCells() const {
  RETURN_IF_ERROR(csv_cells_error_);
  return csv_cells_.GetCells();
}

}  // namespace waybill
