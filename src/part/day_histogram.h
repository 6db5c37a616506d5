#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "common/range.h"

namespace waybill {

struct DayCount {
  int64_t day = 0;
  uint64_t row_count = 0;

  bool operator==(const DayCount&) const = default;
};

// Sorts days by descending row count, then by day, and keeps the first max_day_count.
void KeepLargestDays(std::vector<DayCount>& days, size_t max_day_count);

// Counts a part's rows per UTC day in bounded memory. A reported count is exact, but days may be
// omitted: the small ones, and those that first occur after kMaxTrackedDays others.
class DayHistogram {
 public:
  static constexpr size_t kMaxTrackedDays = 4096;
  static constexpr size_t kMaxStoredDays = 128;

  void AddRow(int64_t time_us) {
    if (const int64_t day = GetDay(time_us); day != current_run_.day) {
      FinishRun();
      current_run_.day = day;
    }
    ++current_run_.row_count;
  }

  // Returns the kMaxStoredDays largest days, largest first.
  std::vector<DayCount> ListLargestDays();

 private:
  void FinishRun();

  DayCount current_run_;  // Consecutive rows of one day that row_counts_ does not include yet.
  absl::btree_map<int64_t, uint64_t> row_counts_;
};

}  // namespace waybill
