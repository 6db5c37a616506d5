// The JSON of the changes in a page of the feed.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "event/row.h"

namespace waybill {

inline constexpr uint32_t kMaxChangeCount = 10'000;  // Of a page.

// row is an event or an erasure. Only an event shows order_version.
void AppendChangeJson(RowView row, uint64_t order_version, std::string& json);

struct ParsedChanges {
  std::string rows;
  std::vector<uint64_t> order_versions;  // For each row.
  size_t expired_count = 0;              // The events below cutoff_us, which rows omits.
};

// Reads a page as GET /v1/changes returns it.
StatusOr<ParsedChanges> ParseChangePage(std::string_view json, int64_t cutoff_us);

}  // namespace waybill
