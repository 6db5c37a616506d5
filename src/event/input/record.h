#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"

namespace waybill {

enum class BatchFormat : uint8_t {
  kNdjson,  // One object per line.
  kJson,    // A sequence of objects and arrays of objects.
  kCsv,     // A header row, and one row per event.
};

// A single NUL byte is text, such as the terminator of a C string.
inline constexpr size_t kMinNulRangeSize = 2;

// Whether text has min_size consecutive NUL bytes.
bool HasNulRange(std::string_view text, size_t min_size = kMinNulRangeSize);

struct RecordPosition {
  uint64_t line = 1;  // Where the record starts. LF, CRLF and CR each end a line.
  std::optional<uint64_t> array_index;

  // For example "line 4, array index 1".
  std::string FormatText() const {
    return array_index ? fmt::format("line {}, array index {}", line, *array_index)
                       : fmt::format("line {}", line);
  }
};

// The text of one event, delimited but not parsed.
struct Record {
  std::string_view text;     // Empty if the record is too large to be valid.
  size_t size = 0;           // Also of a record without text, but at most about kMaxBatchSize.
  size_t readable_size = 0;  // From the start of text.
  RecordPosition position;
  uint64_t line_count = 1;
  bool has_omitted_nul_range = false;  // In the bytes that text lacks.
  bool is_unterminated = false;        // The input ends with it, without a line end or a bracket.

  // The unwritten range of a preallocated or truncated file reads as NUL bytes. Fails with
  // kInvalidArgument if the record has min_size consecutive ones, or the input ends with one.
  Status CheckNoNulRange(size_t min_size = kMinNulRangeSize) const;
  // The error for a record above kMaxEventSize.
  Status MakeSizeError() const;
  // Adds line_count to error if it is above 1, which may point to a stray quote.
  Status AddLineCount(const Status& error) const;
};

}  // namespace waybill
