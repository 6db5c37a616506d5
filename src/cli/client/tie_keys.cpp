#include "cli/client/tie_keys.h"

#include <algorithm>

namespace waybill {

TieKeys::TieKeys(std::string_view body, BatchOptions options) {
  options.should_check_ids = false;
  options.should_report_invalid = false;
  const StatusOr<ParsedBatch> batch = ParseBatch(body, options);
  if (!batch.ok()) return;
  auto& keys = keys_.emplace();
  keys.reserve(batch->row_count);
  for (const RowView row : SplitRows(batch->rows)) keys.emplace(row.GetHash(), row.GetTime());
}

bool TieKeys::MayOverlap(const TieKeys& other) const {
  if (!keys_ || !other.keys_) return true;
  const auto& other_keys = *other.keys_;
  return std::ranges::any_of(*keys_, [&](const auto& key) { return other_keys.contains(key); });
}

}  // namespace waybill
