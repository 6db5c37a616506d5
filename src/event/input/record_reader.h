#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "event/input/csv_cells.h"
#include "event/input/csv_escapes.h"
#include "event/input/csv_header.h"
#include "event/input/input_decoder.h"
#include "event/input/record_splitter.h"

namespace waybill {

// Turns the bytes of a request body or a file into the records of its events, in constant memory.
// The node and `waybill ingest` both use it, so they agree on every boundary and line number.
// Call ReadRecord until it returns false, then DecodeInput, until IsAtEnd.
class RecordReader {
 public:
  // Without a format, the first character selects it: NDJSON for {, JSON for [, and otherwise CSV.
  // encoding and max_window_size are as in InputDecoder.
  RecordReader(std::optional<BatchFormat> format, std::optional<ContentEncoding> encoding,
               size_t max_window_size, CsvEscapes escapes = CsvEscapes::kUnstated);
  RecordReader(const RecordReader&) = delete;
  RecordReader& operator=(const RecordReader&) = delete;
  ~RecordReader();

  // Call these before the first input.
  void SetLayout(SharedRecordLayout layout);
  // The input continues one of which another reader has read the records before line.
  void ResumeInput(uint64_t line, std::optional<CsvHeader> csv_header);
  // After ResumeInput with a CSV header: discards the text up to the end of line, which is not
  // blank, whatever its quotes.
  void SkipThroughLine(uint64_t line);

  // Returns false if the decoded text has no further record. record is valid until the next
  // DecodeInput. An error names its line, and is final.
  StatusOr<bool> ReadRecord(Record& record);
  // As InputDecoder::DecodeChunk. A whole input in plain text is borrowed instead of copied.
  bool DecodeInput(std::string_view& input, bool is_last);
  // Whether all the input is decoded, so that a false result of ReadRecord is the end.
  bool IsAtEnd() const { return is_at_end_; }

  // For an input that cannot be read again. It keeps the text of an oversized record too, which
  // takes up to kMaxBatchSize of memory, and enables the next three methods.
  void RetainRecordText() { should_retain_text_ = true; }
  // The decoded text from the start of the last record: the one that ReadRecord has returned,
  // refused or not yet completed.
  std::string_view GetRetainedText() const;
  // Returns bytes that can replace the consumed_size bytes that DecodeInput has consumed, so that
  // the input has no record before the last returned one. Returns nothing if it cannot start there.
  // csv_rows follow a CSV header.
  std::optional<std::string> EncodeRestartPrefix(uint64_t consumed_size,
                                                 std::string_view csv_rows = "") const;
  // Removes and returns that text, with any bytes that the decoder cannot convert. It ends the
  // splitting: only DecodeInput and further calls may follow.
  std::string TakeRetainedText();

  // Of the consumed UTF-8 that follows the last complete record. It is not valid after an error.
  size_t GetUnreadSize() const;
  bool IsSkippingLines() const { return line_skipper_.has_value(); }
  // Absent until the first character has selected it.
  std::optional<BatchFormat> FindFormat() const { return format_; }
  bool HasCsvHeader() const { return csv_header_.has_value(); }
  // These are valid once a record has been read.
  BatchFormat GetFormat() const { return *format_; }
  const CsvHeader& GetCsvHeader() const { return *csv_header_; }
  // Of the last record, until the next ReadRecord or DecodeInput. Fails unless it is within the
  // size limit and has a cell for each column.
  StatusOr<std::span<const std::string_view>> GetCsvCells() const;

  // No record that starts before this line is unread or has failed.
  uint64_t GetLine() const { return failed_line_.value_or(splitter_ ? splitter_->GetLine() : 1); }
  uint64_t GetDecompressedSize() const { return decoder_.GetDecompressedSize(); }
  bool IsWithinMultilineCell() const { return splitter_ && splitter_->IsWithinMultilineCell(); }
  size_t GetMemorySize() const;

 private:
  StatusOr<bool> SplitEvent(Record& record);
  void SkipLines();
  void MoveRestartPoint(const Record& record);
  // Removes the first size bytes of buffer_.
  void DiscardText(size_t size);
  void DetectFormat();
  // Of the text before text_ that buffer_ must keep.
  size_t GetRetainedSize() const;
  // Returns whether record is an event.
  StatusOr<bool> ClassifyCsvRecord(Record& record);
  StatusOr<bool> ClassifyCsvRow(Record& record);
  Status SelectCsvEscapes();
  Status SplitCsvRow(const Record& record);
  Status CheckMultilineRow(const Record& record) const;

  std::optional<BatchFormat> format_;
  SharedRecordLayout layout_ = GetNativeLayout();
  CsvEscapes escapes_;
  bool can_borrow_input_;
  bool should_retain_text_ = false;
  InputDecoder decoder_;
  Status decoder_error_;  // Returned after the records that precede it.
  std::string buffer_;
  std::string_view text_;  // A suffix of buffer_, or borrowed.
  // The text of a restart is restart_head_, and then buffer_ from restart_offset_, if that is set.
  std::string restart_head_;
  std::optional<size_t> restart_offset_;
  std::optional<RecordSplitter> line_skipper_;  // Until it has passed last_skipped_line_.
  uint64_t last_skipped_line_ = 0;
  bool is_at_end_ = false;
  std::optional<uint64_t> failed_line_;
  std::optional<RecordSplitter> splitter_;
  std::optional<char> declared_delimiter_;
  std::optional<CsvHeader> csv_header_;
  bool has_csv_row_ = false;
  CsvCells csv_cells_;
  Status csv_cells_error_;
};

}  // namespace waybill
