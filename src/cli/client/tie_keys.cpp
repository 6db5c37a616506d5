#include "cli/client/tie_keys.h"

#include <algorithm>

namespace waybill {

void TieKeys::AddBody(std::string_view body, BatchOptions options) {
  options.should_check_ids = false;
  options.should_report_invalid = false;
  const StatusOr<ParsedBatch> batch = ParseBatch(body, options);
  has_unknown_key_ |= !batch.ok();
  if (!batch.ok()) return;
  keys_.reserve(keys_.size() + batch->row_count);
  for (const RowView row : SplitRows(batch->rows)) keys_.emplace(row.GetHash(), row.GetTime());
}

bool TieKeys::MayOverlap(const TieKeys& other) const {
  if (has_unknown_key_ || other.has_unknown_key_) return true;
  return std::ranges::any_of(keys_, [&](const auto& key) { return other.keys_.contains(key); });
}

}  // namespace waybill
