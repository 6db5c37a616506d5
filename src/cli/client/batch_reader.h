#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/input_lookahead.h"
#include "event/csv_values.h"
#include "event/record_reader.h"

namespace waybill {

// Maps the lines of a request body to the positions of its events in their file.
class PositionMap {
 public:
  void AddRecord(uint64_t body_line, const RecordPosition& position) {
    entries_.emplace_back(body_line, position);
  }
  // Removes the records from index on, and returns them as the first ones of another body.
  PositionMap SplitOff(size_t index);
  size_t GetRecordCount() const { return entries_.size(); }
  // Returns the position of the record that contains body_line. There is at least one record.
  const RecordPosition& FindPosition(uint64_t body_line) const;

 private:
  std::vector<std::pair<uint64_t, RecordPosition>> entries_;
};

// Either a request body, or one event that the reader rejects with event_error, or nothing.
struct InputBatch {
  // Removes the second half of the events, and returns it. There are at least two events.
  InputBatch SplitOffHalf();

  BatchFormat format = BatchFormat::kNdjson;
  std::string body;  // Uncompressed, and in UTF-8.
  bool is_marked_csv = false;
  PositionMap positions;
  std::vector<size_t> record_offsets;  // In body.
  Status event_error;
};

// Cuts a file or a pipe of any size into request bodies. It recognizes compression by its first
// bytes, and blocks, so call it on a worker.
class BatchReader {
 public:
  static constexpr size_t kTargetBatchBytes = 2 * kMiB;

  // name appears in errors. format is as in RecordReader.
  BatchReader(FileDescriptor file, std::string name, std::optional<BatchFormat> format,
              size_t max_event_count, DecimalMark decimal_mark = DecimalMark::kUnstated);

  // Does not wait long for a slow pipe: it returns the events that have arrived, possibly none.
  // Every event before an error is returned before that error, unless it may be misread.
  StatusOr<InputBatch> ReadBatch();
  bool IsAtEnd() const { return is_at_end_; }
  // No event that starts before this line remains to be returned.
  uint64_t GetNextLine() const;
  // Of the file, before decompression.
  uint64_t GetReadByteCount() const { return read_byte_count_; }

 private:
  using Deadline = InputLookahead::Deadline;

  Status FillBatch(InputBatch& batch);
  // Sets record_, unless the input ends or deadline passes first.
  Status ReadRecord(Deadline deadline);
  // Reads once, unless no input arrives before deadline.
  Status ReadFile(Deadline deadline);
  // The error rejects only this record, and does not end the input.
  Status ValidateRecord(const Record& record) const;
  Status CheckRowEnd(const Record& record) const;
  Status CheckDecimalMarks(const Record& record);
  void AppendRecord(const Record& record, InputBatch& batch);
  bool IsBatchFull(const InputBatch& batch) const;

  InputLookahead input_;
  std::string name_;
  size_t max_event_count_;
  DecimalMark decimal_mark_;
  RecordReader reader_;
  AssumedPointCheck point_check_;  // It spans the batches, of which a node sees only one.
  std::string bytes_;
  std::string_view undecoded_bytes_;  // A suffix of bytes_.
  uint64_t read_byte_count_ = 0;
  bool is_file_at_end_ = false;
  std::optional<Record> record_;  // Read, and not yet in a batch.
  uint64_t body_line_ = 1;        // Of the next record in the current batch.
  size_t last_body_size_ = 0;
  Status error_;
  bool is_at_end_ = false;
};

}  // namespace waybill
