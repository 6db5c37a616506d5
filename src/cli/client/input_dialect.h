#pragma once

#include <optional>

#include "common/bytes.h"
#include "event/input/csv_escapes.h"
#include "event/input/csv_values.h"
#include "event/input/record.h"

namespace waybill {

// What the zstd command decompresses by default.
inline constexpr size_t kMaxFileZstdWindowSize = 128 * kMiB;

// What the flags and the file name state about an input.
struct InputDialect {
  std::optional<BatchFormat> format;  // As in RecordReader.
  DecimalMark decimal_mark = DecimalMark::kUnstated;
  CsvEscapes escapes = CsvEscapes::kUnstated;
};

}  // namespace waybill
