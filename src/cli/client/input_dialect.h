#pragma once

#include <optional>

#include "common/bytes.h"
#include "event/input/csv_values.h"
#include "event/input/record_reader.h"

namespace waybill {

// What the zstd command decompresses by default.
inline constexpr size_t kMaxFileZstdWindowSize = 128 * kMiB;

// What the flags and the file name state about an input.
struct InputDialect {
  void ConfigureReader(RecordReader& reader) const {
    reader.SetLayout(layout);
    reader.ResumeInput(first_line, csv_header);
    if (last_skipped_line > 0) reader.SkipThroughLine(last_skipped_line);
  }

  std::optional<BatchFormat> format;  // As in RecordReader.
  DecimalMark decimal_mark = DecimalMark::kUnstated;
  CsvEscapes escapes = CsvEscapes::kUnstated;
  SharedRecordLayout layout = GetNativeLayout();
  bool should_check_ids = true;

  // A followed file has no end to wait for, and may be read from within.
  bool is_followed = false;
  uint64_t first_line = 1;
  std::optional<CsvHeader> csv_header;
  uint64_t last_skipped_line = 0;  // It needs csv_header.
};

}  // namespace waybill
