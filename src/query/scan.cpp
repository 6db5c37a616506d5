#include "query/scan.h"

#include <algorithm>

namespace waybill {
namespace {

// How many parts may begin inside an export window.
constexpr size_t kMaxExtraWindowParts = 16;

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

}  // namespace waybill
