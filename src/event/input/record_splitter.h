#pragma once

#include <string_view>

#include "event/input/joined_events.h"
#include "event/input/record.h"

namespace waybill {

// Finds the records in a text that arrives in chunks, judging only by line ends, quotes and
// brackets. It reads each byte once, and its results do not depend on the sizes of the chunks.
class RecordSplitter {
 public:
  // layout must outlive it.
  RecordSplitter(BatchFormat format, const RecordLayout& layout)
      : format_(format), layout_(&layout) {}

  // Removes the next record from text, or returns false if text has no complete one. The next call
  // must start with what remains of text, which is at most kMaxExportedEventSize bytes after a
  // false result. is_last says that nothing follows text. An error names its line, and is final.
  StatusOr<bool> SplitRecord(std::string_view& text, bool is_last, Record& record);

  // Until this call, a quoted cell may start after any of kCsvDelimiters.
  void SetCsvDelimiter(char delimiter) { csv_delimiter_ = delimiter; }
  // From this call on, a backslash escapes a line end, and a quote is text.
  void EnableCsvEscapes() { has_csv_escapes_ = true; }
  void SetLine(uint64_t line) { line_ = line; }
  bool IsWithinRecord() const { return is_within_record_; }
  // The bytes that it has removed from text of the last record: the one that SplitRecord has
  // returned, refused or not yet completed.
  size_t GetRemovedSize() const { return removed_size_; }
  // Whether an incomplete record has a line end within a quoted or escaped CSV cell.
  bool IsWithinMultilineCell() const {
    return format_ == BatchFormat::kCsv && is_within_record_ && scan_.may_span_lines;
  }
  // The line at which the next record starts, or an earlier one.
  uint64_t GetLine() const { return is_within_record_ ? scan_.position.line : line_; }

 private:
  enum class JsonState : uint8_t { kTopLevel, kArrayStart, kAfterComma, kAfterElement };

  // The progress through one record, so that a scan can resume when more text has arrived.
  struct Scan {
    RecordPosition position;
    size_t offset = 0;
    size_t discarded_size = 0;
    size_t depth = 0;
    bool is_quoted = false;
    bool is_escaped = false;
    bool can_open_quote = true;
    bool may_span_lines = false;
    bool has_discarded_nul_range = false;
  };

  // Each removes what precedes the next record, and returns whether one starts.
  bool SkipBlankLines(std::string_view& text);
  StatusOr<bool> SkipJsonPunctuation(std::string_view& text, bool is_last);

  // Each advances scan_.offset, and returns whether the record ends there.
  bool ScanLine(std::string_view text);
  bool ScanJsonValue(std::string_view text);
  bool ScanCsvRow(std::string_view text);
  bool ScanEscapedCsvRow(std::string_view text);
  void NoteUnquotedCsvText(std::string_view text);

  void DiscardIfTooLarge(std::string_view& text);
  Status CheckUnterminatedRecord(std::string_view text) const;
  void RemoveScannedText(std::string_view& text);
  void CountLineEnds(std::string_view text);

  BatchFormat format_;
  const RecordLayout* layout_;
  char csv_delimiter_ = 0;
  bool has_csv_escapes_ = false;
  size_t removed_size_ = 0;
  JsonState json_state_ = JsonState::kTopLevel;
  uint64_t line_ = 1;
  bool is_after_carriage_return_ = false;
  uint64_t record_count_ = 0;
  bool is_within_record_ = false;
  bool is_skipping_line_ = false;  // Its record has been returned, because it has no end in sight.
  Scan scan_;
  InnerEventFinder inner_event_finder_;  // For the current JSON record.
};

}  // namespace waybill
