#include "event/input/record_splitter.h"

#include "event/byte_search.h"
#include "event/event_limits.h"
#include "event/input/csv_cells.h"
#include "event/json_text.h"

namespace waybill {
namespace {

bool IsLineEnd(char character) { return character == '\n' || character == '\r'; }

Status MakeJsonError(uint64_t line, std::string_view expected, std::string_view text) {
  return MakeError(StatusCode::kInvalidArgument, "line {}: invalid JSON: expected {}, got {}", line,
                   expected, text.empty() ? "the end of the input" : TruncateText(text));
}

}  // namespace

StatusOr<bool> RecordSplitter::SplitRecord(std::string_view& text, bool is_last, Record& record) {
  const bool is_json = format_ == BatchFormat::kJson;
  if (is_skipping_line_) {
    is_skipping_line_ = !ScanLine(text);
    RemoveScannedText(text);
  }
  if (!is_within_record_) {
    removed_size_ = 0;
    if (is_json) {
      ASSIGN_OR_RETURN(is_within_record_, SkipJsonPunctuation(text, is_last));
    } else {
      is_within_record_ = SkipBlankLines(text);
    }
    if (!is_within_record_) return false;
    scan_ = {.position = {.line = line_}, .may_span_lines = is_json};
    inner_event_finder_ = {};
    if (json_state_ != JsonState::kTopLevel) scan_.position.array_index = record_count_;
  }
  const size_t start_offset = scan_.offset;
  const bool is_terminated = format_ == BatchFormat::kNdjson ? ScanLine(text)
                             : is_json                       ? ScanJsonValue(text)
                             : has_csv_escapes_              ? ScanEscapedCsvRow(text)
                                                             : ScanCsvRow(text);
  if (is_json)
    inner_event_finder_.AddText(text.substr(start_offset, scan_.offset - start_offset), *layout_);
  if (!is_terminated && is_last) {
    RETURN_IF_ERROR(CheckUnterminatedRecord(text));
  } else if (!is_terminated) {
    DiscardIfTooLarge(text);
    if (scan_.discarded_size <= kMaxBatchSize) return false;
    if (format_ != BatchFormat::kNdjson) {
      const Record endless_record{.size = scan_.discarded_size,
                                  .has_omitted_nul_range = scan_.has_discarded_nul_range};
      Status status = endless_record.CheckNoNulRange();
      status.Update(endless_record.MakeSizeError());
      return AddContext(status, scan_.position.FormatText());
    }
    is_skipping_line_ = true;
  }
  record.size = scan_.discarded_size + scan_.offset;
  record.text = text.substr(0, record.size <= kMaxExportedEventSize ? record.size : 0);
  record.has_omitted_nul_range = record.text.empty() && (scan_.has_discarded_nul_range ||
                                                         HasNulRange(text.substr(0, scan_.offset)));
  record.is_unterminated = !is_terminated;
  record.readable_size = text.size();
  record.position = scan_.position;
  RemoveScannedText(text);
  record.line_count = line_ - scan_.position.line + 1;
  const Status status = CheckSingleJsonValue(record.text, inner_event_finder_);
  if (!status.ok()) return AddContext(record.AddLineCount(status), record.position.FormatText());
  is_within_record_ = false;
  ++record_count_;
  return true;
}

bool RecordSplitter::SkipBlankLines(std::string_view& text) {
  // A tab can delimit an empty first cell.
  const bool skips_tabs = format_ != BatchFormat::kCsv;
  const auto* const end = std::ranges::find_if_not(text, [skips_tabs](char character) {
    return IsJsonWhitespace(character) && (skips_tabs || character != '\t');
  });
  CountLineEnds({text.begin(), end});
  text = {end, text.end()};
  return !text.empty();
}

StatusOr<bool> RecordSplitter::SkipJsonPunctuation(std::string_view& text, bool is_last) {
  for (; SkipBlankLines(text); text.remove_prefix(1)) {
    const char character = text[0];
    is_after_carriage_return_ = false;
    if (json_state_ == JsonState::kTopLevel) {
      if (character == '{') return true;
      if (character != '[') return MakeJsonError(line_, "an object or an array", text);
      json_state_ = JsonState::kArrayStart;
    } else if (character == ']' && json_state_ != JsonState::kAfterComma) {
      json_state_ = JsonState::kTopLevel;
    } else if (json_state_ == JsonState::kAfterElement) {
      if (character != ',') return MakeJsonError(line_, "a comma or a closing bracket", text);
      json_state_ = JsonState::kAfterComma;
    } else if (character == ',' || character == ']' || character == '}') {
      return MakeJsonError(line_, "an object after the comma or bracket", text);
    } else {
      json_state_ = JsonState::kAfterElement;
      return true;
    }
  }
  if (!is_last || json_state_ == JsonState::kTopLevel) return false;
  return MakeJsonError(line_, "the rest of the array", text);
}

bool RecordSplitter::ScanLine(std::string_view text) {
  scan_.offset = FindAnyByte<4>(text, scan_.offset, '\n', '\r');
  return scan_.offset < text.size();
}

bool RecordSplitter::ScanJsonValue(std::string_view text) {
  Scan scan = scan_;  // A local copy stays in registers.
  bool is_terminated = false;
  while (!is_terminated && scan.offset < text.size()) {
    // Up to the next bracket or backslash, only the parity of the quotes matters.
    if (scan.depth > 0 && !scan.is_escaped && scan.offset + kSearchBlockSize <= text.size()) {
      const char* const block = text.data() + scan.offset;
      const uint32_t stops = MatchBytes(block, '{', '}', '[', ']', '\\');
      scan.is_quoted ^= __builtin_parity(MatchBytes(block, '"') & (stops - 1) & ~stops) != 0;
      if (stops == 0) {
        scan.offset += kSearchBlockSize;
        continue;
      }
      scan.offset += std::countr_zero(stops);
    }
    const char character = text[scan.offset];
    if (scan.is_escaped || (scan.is_quoted && character == '\\')) {
      scan.is_escaped = !scan.is_escaped;
    } else if (scan.is_quoted || character == '"') {
      scan.is_quoted ^= character == '"';
    } else if (character == '{' || character == '[') {
      ++scan.depth;
    } else if (scan.depth == 0 && (character == '}' || character == ']' || character == ',')) {
      is_terminated = true;  // The end of a scalar.
      break;
    } else if (character == '}' || character == ']') {
      is_terminated = --scan.depth == 0;
    }
    ++scan.offset;
  }
  scan_ = scan;
  return is_terminated;
}

// A quote within an unquoted cell is text. The second of two quotes opens the cell again.
bool RecordSplitter::ScanCsvRow(std::string_view text) {
  while (true) {
    const size_t start = scan_.offset;
    scan_.offset = FindAnyByte(text, start, '"', '\n', '\r');
    const bool is_at_end = scan_.offset == text.size();
    if (!is_at_end && IsLineEnd(text[scan_.offset])) {
      if (!scan_.is_quoted) return true;
      scan_.may_span_lines = true;
    } else if (!scan_.is_quoted) {
      NoteUnquotedCsvText(text.substr(start, scan_.offset - start));
    }
    if (is_at_end) return false;
    if (text[scan_.offset++] == '"' && scan_.can_open_quote) scan_.is_quoted = !scan_.is_quoted;
  }
}

bool RecordSplitter::ScanEscapedCsvRow(std::string_view text) {
  for (; scan_.offset < text.size(); ++scan_.offset) {
    if (std::exchange(scan_.is_escaped, false)) {
      scan_.may_span_lines |= IsLineEnd(text[scan_.offset]);
      continue;
    }
    scan_.offset = FindAnyByte(text, scan_.offset, '\\', '\n', '\r');
    if (scan_.offset == text.size()) break;
    if (text[scan_.offset] != '\\') return true;
    scan_.is_escaped = true;
  }
  return false;
}

void RecordSplitter::NoteUnquotedCsvText(std::string_view text) {
  const char delimiter = csv_delimiter_ != 0 ? csv_delimiter_ : '\t';
  while (!text.empty() && IsCsvPadding(text.back(), delimiter)) text.remove_suffix(1);
  if (text.empty()) return;
  scan_.can_open_quote = csv_delimiter_ != 0
                             ? text.back() == csv_delimiter_
                             : kCsvDelimiters.find(text.back()) != std::string_view::npos;
}

void RecordSplitter::DiscardIfTooLarge(std::string_view& text) {
  if (scan_.discarded_size + scan_.offset <= kMaxExportedEventSize) return;
  scan_.discarded_size += scan_.offset;
  scan_.has_discarded_nul_range |= HasNulRange(text.substr(0, scan_.offset));
  RemoveScannedText(text);
}

Status RecordSplitter::CheckUnterminatedRecord(std::string_view text) const {
  if (format_ == BatchFormat::kJson) {
    return MakeJsonError(scan_.position.line, "an object with closed quotes and brackets", text);
  }
  if (!scan_.is_quoted && !scan_.is_escaped) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "line {}: {}", scan_.position.line,
                   scan_.is_quoted ? "a quoted cell has no closing quote"
                                   : "the input ends within an escape sequence");
}

void RecordSplitter::RemoveScannedText(std::string_view& text) {
  const std::string_view scanned = text.substr(0, std::exchange(scan_.offset, 0));
  text.remove_prefix(scanned.size());
  removed_size_ += scanned.size();
  const size_t index = scan_.may_span_lines ? FindAnyByte(scanned, 0, '\n', '\r') : scanned.size();
  if (index > 0) is_after_carriage_return_ = false;
  CountLineEnds(scanned.substr(index));
}

void RecordSplitter::CountLineEnds(std::string_view text) {
  if (text.empty()) return;
  // In a form that the compiler vectorizes.
  uint32_t count = text[0] == '\r' || (text[0] == '\n' && !is_after_carriage_return_);
  for (size_t index = 1; index < text.size(); ++index) {
    count += int(text[index] == '\r') | (int(text[index] == '\n') & int(text[index - 1] != '\r'));
  }
  line_ += count;
  is_after_carriage_return_ = text.back() == '\r';
}

}  // namespace waybill
