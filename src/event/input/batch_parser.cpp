#include "event/input/batch_parser.h"

#include <algorithm>

#include "common/large_buffer.h"
#include "event/event_renderer.h"
#include "event/utf8.h"

namespace waybill {
namespace {

// Formatting and reporting a rejection takes about as long as parsing this many bytes.
constexpr size_t kRejectionWorkSize = 8 * kKiB;

Status CheckBodySize(uint64_t decompressed_size) {
  if (decompressed_size <= kMaxBatchSize) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "the uncompressed batch exceeds the limit of {} bytes; send smaller batches",
                   kMaxBatchSize);
}

// Decompresses all of body, without keeping the output.
Status CheckCompressedBody(std::string_view body, ContentEncoding encoding) {
  const auto decompressor = Decompressor::Create(encoding, kMaxZstdWindowSize);
  std::string chunk;
  for (uint64_t size = 0; !body.empty() || decompressor->HasPendingOutput(); chunk.clear()) {
    RETURN_IF_ERROR(decompressor->AppendOutput(body, InputDecoder::kChunkSize, chunk));
    RETURN_IF_ERROR(CheckBodySize(size += chunk.size()));
  }
  return decompressor->CheckEndOfStream();
}

}  // namespace

uint32_t ParsedBatch::GetEventIndex(uint32_t row_index) const {
  // A rejected event precedes the row if at most row_index rows precede that event.
  const auto first_following = std::ranges::partition_point(rejected, [&](const auto& event) {
    return event.index - (&event - rejected.data()) <= row_index;
  });
  return row_index + uint32_t(first_following - rejected.begin());
}

size_t ParsedBatch::GetMemorySize() const {
  constexpr size_t kRejectedEventSize = 512;  // With a typical message.
  return rows.size() + rejected.size() * kRejectedEventSize;
}

BatchParser::BatchParser(std::string_view body, const BatchOptions& options)
    : body_(body),
      unread_body_(body),
      options_(options),
      reader_(options.format, options.encoding, kMaxZstdWindowSize, options.escapes),
      event_parser_(options.time_zone, options.cutoff_us, options.should_check_ids,
                    options.changed_times) {}

BatchParser::~BatchParser() { FreeBuffer(batch_.rows); }

StatusOr<bool> BatchParser::ParseStep() {
  RETURN_IF_ERROR(CheckBodySize(body_.size()));
  ReserveBuffer(batch_.rows, PlanRowCapacity());
  StatusOr<bool> is_complete = ParseRecords();
  event_parser_.ReleaseLargeBuffers();
  // Damaged or oversized compressed data mostly shows as an invalid event first.
  if (options_.encoding != ContentEncoding::kIdentity &&
      is_complete.status().code() == StatusCode::kInvalidArgument) {
    RETURN_IF_ERROR(CheckCompressedBody(body_, options_.encoding));
  }
  return is_complete;
}

ParsedBatch BatchParser::TakeBatch() {
  batch_.local_times = event_parser_.GetLocalTimes();
  return std::move(batch_);
}

size_t BatchParser::EstimateMemorySize() const {
  return reader_.GetMemorySize() + batch_.GetMemorySize() - batch_.rows.size() +
         std::max(PlanRowCapacity(), batch_.rows.capacity());
}

// Extrapolates from the rows so far, so that a large batch is allocated about once.
size_t BatchParser::PlanRowCapacity() const {
  constexpr double kMargin = 1.1;
  const size_t size = batch_.rows.size();
  if (size == 0) return std::min({body_.size(), kStepSize, options_.max_row_count * kKiB});
  const auto text_size = double(options_.encoding == ContentEncoding::kIdentity
                                    ? body_.size()
                                    : reader_.GetDecompressedSize() * body_.size() /
                                          (body_.size() - unread_body_.size()));
  const double expected_size = double(size) * text_size / double(parsed_size_);
  constexpr size_t kMaxSize = kMaxBatchSize + kMaxEventSize;
  const size_t capacity = batch_.rows.capacity();
  if (capacity >= std::min({size_t(expected_size), size + kStepSize, kMaxSize})) return capacity;
  return std::min(std::max(size_t(kMargin * expected_size), capacity * 3 / 2), kMaxSize);
}

StatusOr<bool> BatchParser::ParseRecords() {
  const auto count_bytes = [this] {
    return parsed_size_ + batch_.rows.size() + discarded_size_ +
           batch_.rejected.size() * kRejectionWorkSize + reader_.GetDecompressedSize() +
           (options_.encoding == ContentEncoding::kIdentity ? 0
                                                            : body_.size() - unread_body_.size());
  };
  Record record;
  for (const uint64_t limit = count_bytes() + kStepSize; count_bytes() < limit;) {
    if (batch_.row_count == options_.max_row_count) return true;
    ASSIGN_OR_RETURN(const bool has_record, reader_.ReadRecord(record));
    if (has_record) {
      parsed_size_ += record.size;
      RETURN_IF_ERROR(options_.format == BatchFormat::kCsv ? ParseCsvRecord(record)
                                                           : ParseJsonRecord(record));
    } else if (reader_.IsAtEnd()) {
      return true;
    } else {
      reader_.DecodeInput(unread_body_, /*is_last=*/true);
      RETURN_IF_ERROR(CheckBodySize(reader_.GetDecompressedSize()));
    }
  }
  return false;
}

Status BatchParser::ParseJsonRecord(const Record& record) {
  if (record.size > kMaxEventSize && !IsExportedEvent(record.text)) {
    return RejectEvent(record, record.MakeSizeError());
  }
  const Status status = event_parser_.ParseEvent(record.text, batch_.rows, record.readable_size);
  if (status.ok() || options_.format != BatchFormat::kNdjson ||
      (record.text != "{" && !record.text.starts_with('['))) {
    return FinishEvent(record, status);
  }
  return RejectEvent(record, MakeError(status.code(),
                                       "{}; an array or an indented object needs Content-Type "
                                       "application/json (--format json)",
                                       status));
}

Status BatchParser::ParseCsvRecord(const Record& record) {
  const CsvHeader& header = reader_.GetCsvHeader();
  const auto cells = reader_.GetCsvCells();
  if (!cells.ok()) return RejectEvent(record, cells.status());
  if (const Status status = ValidateUtf8(record.text); !status.ok()) {
    return RejectEvent(record, status);
  }
  if (AssumedPointCheck::IsNeeded(header, options_.decimal_mark)) {
    // Earlier rows may have been misread, which one rejection would not account for.
    if (const Status status = point_check_.AddRow(header, *cells); !status.ok()) {
      return AddContext(status, record.position.FormatText());
    }
  }
  if (const CsvColumn* const column = FindColumnWithByteOrderMark(record.text, header)) {
    return RejectEvent(record, MakeByteOrderMarkError(*column), TruncateText(column->name));
  }
  return FinishEvent(record,
                     event_parser_.ParseCells(header, *cells, options_.decimal_mark, batch_.rows));
}

// An export can spell an accepted event in more bytes, and must still be accepted again.
bool BatchParser::IsExportedEvent(std::string_view text) {
  std::string row;
  if (text.empty() || !event_parser_.ParseEvent(text, row).ok()) return false;
  std::string exported_text;
  AppendEventJson(RowView(row.data()), exported_text);
  return exported_text == text;
}

Status BatchParser::FinishEvent(const Record& record, const Status& status) {
  if (status.ok()) {
    ++batch_.row_count;
  } else {
    RETURN_IF_ERROR(RejectEvent(record, status, event_parser_.GetInvalidField()));
    // A short CSV row expands to the names of its columns, even if it is then rejected.
    discarded_size_ += event_parser_.GetExtraFieldsSize();
  }
  if (std::max<uint64_t>(batch_.rows.size(), discarded_size_) <= kMaxBatchSize) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "line {}: the batch exceeds {} bytes in its stored form; send smaller batches",
                   record.position.line, kMaxBatchSize);
}

Status BatchParser::RejectEvent(const Record& record, const Status& cause,
                                const std::optional<std::string>& field) {
  Status error = AddContext(cause, record.position.FormatText());
  if (!options_.should_report_invalid) return error;
  if (batch_.rejected.size() == kMaxRejectedEvents) {
    return MakeError(StatusCode::kOutOfRange,
                     "the batch has more than {} invalid events; the first is at {}",
                     kMaxRejectedEvents, batch_.rejected.front().message);
  }
  batch_.rejected.push_back({.index = uint32_t(batch_.row_count + batch_.rejected.size()),
                             .line = uint32_t(record.position.line),
                             .field = field,
                             .message = std::string(GetMessage(error))});
  return OkStatus();
}

StatusOr<ParsedBatch> ParseBatch(std::string_view body, const BatchOptions& options) {
  BatchParser parser(body, options);
  while (true) {
    ASSIGN_OR_RETURN(const bool is_complete, parser.ParseStep());
    if (is_complete) return parser.TakeBatch();
  }
}

}  // namespace waybill
