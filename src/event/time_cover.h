#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "common/range.h"

namespace waybill {

// A superset of some times in bounded memory: their range within each period of about a year.
class TimeCover {
 public:
  void AddTime(int64_t time_us) {
    ranges_.try_emplace(time_us >> kPeriodBits, TimeRange::MakeEmpty())
        .first->second.Include(time_us);
  }
  bool IsEmpty() const { return ranges_.empty(); }
  bool Overlaps(TimeRange range) const {
    return std::ranges::any_of(ranges_,
                               [range](const auto& entry) { return entry.second.Overlaps(range); });
  }

 private:
  static constexpr int kPeriodBits = 45;

  std::map<int64_t, TimeRange> ranges_;
};

}  // namespace waybill
