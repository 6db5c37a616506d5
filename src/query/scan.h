// Reads of hash ranges. Apart from NarrowWindow they block, so they run on a worker thread.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "part/part.h"
#include "query/read_context.h"

namespace waybill {

// An export page ends with the row that reaches this size.
inline constexpr size_t kExportPageBytes = kMiB;

struct RangeScan {
  HashRange hash_range;
  TimeRange time_range;
  std::vector<VisiblePart> parts;
};

struct ExportPage {
  std::string rows;
  // The last row that was examined, or empty if the scan reached the end of its hash range.
  std::string resume_row;
};

// Shortens scan.hash_range until it overlaps at most a few more parts than its first hash does, and
// drops the other parts. A merging scan holds a block of each part, so this bounds its memory.
void NarrowWindow(RangeScan& scan);

// after_row is empty or one well-formed row; only greater rows are returned.
StatusOr<ExportPage> ReadExportPage(const RangeScan& scan, std::string_view after_row,
                                    ReadContext& context);

}  // namespace waybill
