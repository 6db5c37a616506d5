// Converts the body of an ingest request to rows.
#pragma once

#include <absl/time/time.h>

#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/range.h"
#include "common/status.h"
#include "event/event_limits.h"
#include "event/event_parser.h"
#include "event/input/record_reader.h"

namespace waybill {

struct BatchOptions {
  BatchFormat format = BatchFormat::kNdjson;
  ContentEncoding encoding = ContentEncoding::kIdentity;
  DecimalMark decimal_mark = DecimalMark::kUnstated;  // In the numbers of CSV.
  CsvEscapes escapes = CsvEscapes::kUnstated;
  std::optional<absl::TimeZone> time_zone;  // For times without an offset.
  std::vector<TimeRange> changed_times;     // As in EventParser.
  int64_t cutoff_us = kNoCutoff;            // An event with an earlier time is invalid.
  // Whether an invalid event goes to ParsedBatch::rejected instead of failing the batch.
  bool should_report_invalid = false;
  bool should_check_ids = true;  // With CheckIdSpelling.
  // Parsing succeeds after this many rows, whatever follows them.
  uint32_t max_row_count = std::numeric_limits<uint32_t>::max();
};

struct RejectedEvent {
  uint32_t index = 0;  // Among the events of the batch, from 0. Blank lines do not count.
  uint32_t line = 0;   // Where the event starts, from 1.
  std::optional<std::string> field;
  std::string message;
};

struct ParsedBatch {
  std::string rows;  // Concatenated, in the order of the input.
  uint32_t row_count = 0;
  std::vector<RejectedEvent> rejected;
  TimeCover local_times;  // Those that depend on BatchOptions::time_zone.

  // Returns the index, among the events of the batch, of a row.
  uint32_t GetEventIndex(uint32_t row_index) const;
  size_t GetMemorySize() const;
};

// Parses a body in steps of bounded time and memory growth, because a small body can expand to
// kMaxBatchSize. Between steps the caller can account for the memory, or give up.
// Each event is parsed alone, which confines an error to its event.
class BatchParser {
 public:
  // A step ends once it has read and written this many bytes in total. A rejection counts as the
  // bytes that take as long.
  static constexpr size_t kStepSize = 2 * kMiB;

  // body must outlive the parser.
  BatchParser(std::string_view body, const BatchOptions& options);
  ~BatchParser();

  // Returns whether the batch is complete. Fails with kOutOfRange past a limit of event_limits.h,
  // and otherwise with kInvalidArgument.
  StatusOr<bool> ParseStep();
  // The bytes that it holds once the next step has allocated the rows that it expects in all.
  size_t EstimateMemorySize() const;
  ParsedBatch TakeBatch();

 private:
  size_t PlanRowCapacity() const;
  StatusOr<bool> ParseRecords();
  Status ParseJsonRecord(const Record& record);
  Status ParseCsvRecord(const Record& record);
  bool IsExportedEvent(std::string_view text);
  // status is the result of event_parser_.
  Status FinishEvent(const Record& record, const Status& status);
  Status RejectEvent(const Record& record, const Status& cause,
                     const std::optional<std::string>& field = std::nullopt);

  std::string_view body_;
  std::string_view unread_body_;
  BatchOptions options_;
  RecordReader reader_;
  AssumedPointCheck point_check_;
  EventParser event_parser_;
  ParsedBatch batch_;
  uint64_t parsed_size_ = 0;     // Of the records.
  uint64_t discarded_size_ = 0;  // Of the extra fields that were built for rejected events.
};

// Runs every step of a BatchParser.
StatusOr<ParsedBatch> ParseBatch(std::string_view body, const BatchOptions& options = {});

}  // namespace waybill
