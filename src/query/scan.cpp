#include "query/scan.h"

#include <algorithm>
#include <optional>

#include "part/part_merger.h"

namespace waybill {
namespace {

// How many parts may begin inside an export window.
constexpr size_t kMaxExtraWindowParts = 16;
// Bounds the work of a page whose time range excludes most rows.
constexpr size_t kMaxExaminedBytes = 16 * kMiB;

}  // namespace

void NarrowWindow(RangeScan& scan) {
  std::vector<uint64_t> later_starts;
  for (const VisiblePart& part : scan.parts) {
    if (part.visible_range.first > scan.hash_range.first) {
      later_starts.push_back(part.visible_range.first);
    }
  }
  if (later_starts.size() <= kMaxExtraWindowParts) return;
  const auto first_excluded = later_starts.begin() + kMaxExtraWindowParts;
  std::ranges::nth_element(later_starts, first_excluded);
  scan.hash_range.last = std::min(scan.hash_range.last, *first_excluded - 1);
  std::erase_if(scan.parts, [&](const VisiblePart& part) {
    return !part.visible_range.Overlaps(scan.hash_range);
  });
}

StatusOr<ExportPage> ReadExportPage(const RangeScan& scan, std::string_view after_row,
                                    ReadContext& context) {
  ExportPage page;
  size_t examined_bytes = 0;
  const auto add_row = [&](RowView row) {
    if (scan.time_range.Contains(row.GetTime())) page.rows += row.GetBytes();
    examined_bytes += row.GetBytes().size();
    if (page.rows.size() < kExportPageBytes && examined_bytes < kMaxExaminedBytes) return true;
    page.resume_row = row.GetBytes();
    return false;
  };
  std::optional<RowView> after;
  if (!after_row.empty()) after.emplace(after_row.data());
  RETURN_IF_ERROR(ScanParts(scan.parts, scan.hash_range, after, add_row, context.failed_part));
  return page;
}

}  // namespace waybill
