#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <ranges>
#include <utility>

#include "common/range.h"

namespace waybill {

// A superset of some times in bounded memory: their range within each period. A period has about an
// hour, or more if the times would need too many.
class TimeCover {
 public:
  void AddTime(int64_t time_us) {
    AddRange({time_us, time_us});
    while (ranges_.size() > kMaxRangeCount) {
      ++period_bits_;
      for (const auto& [period, range] : std::exchange(ranges_, {})) AddRange(range);
    }
  }
  // In ascending order.
  auto GetRanges() const { return ranges_ | std::views::values; }
  bool IsEmpty() const { return ranges_.empty(); }
  bool Overlaps(TimeRange range) const {
    return std::ranges::any_of(ranges_,
                               [range](const auto& entry) { return entry.second.Overlaps(range); });
  }

 private:
  static constexpr size_t kMaxRangeCount = 1024;

  void AddRange(TimeRange range) {
    ranges_.try_emplace(range.first >> period_bits_, range).first->second.Include(range);
  }

  int period_bits_ = 32;
  std::map<int64_t, TimeRange> ranges_;
};

}  // namespace waybill
