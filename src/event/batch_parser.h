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

namespace waybill {

enum class BatchFormat : uint8_t {
  kNdjson,  // One object per line.
  kJson,    // One object, or an array of objects.
};

struct BatchOptions {
  BatchFormat format = BatchFormat::kNdjson;
  std::optional<absl::TimeZone> time_zone;  // For times without an offset.
  int64_t cutoff_us = kNoCutoff;            // An event with an earlier time is invalid.
  // Whether an invalid event goes to ParsedBatch::rejected instead of failing the batch.
  bool should_report_invalid = false;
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

  // Returns the index, among the events of the batch, of a row.
  uint32_t GetEventIndex(uint32_t row_index) const;
};

// Fails with kOutOfRange past a limit of event_limits.h, and otherwise with kInvalidArgument.
StatusOr<ParsedBatch> ParseBatch(std::string_view text, const BatchOptions& options = {});

}  // namespace waybill
