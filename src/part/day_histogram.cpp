#include "part/day_histogram.h"

#include <algorithm>
#include <tuple>

namespace waybill {

void KeepLargestDays(std::vector<DayCount>& days, size_t max_day_count) {
  std::ranges::sort(days, [](DayCount left, DayCount right) {
    return std::tie(right.row_count, left.day) < std::tie(left.row_count, right.day);
  });
  days.resize(std::min(days.size(), max_day_count));
}

std::vector<DayCount> DayHistogram::ListLargestDays() {
  FinishRun();
  std::vector<DayCount> days;
  days.reserve(row_counts_.size());
  for (const auto& [day, row_count] : row_counts_) days.push_back({day, row_count});
  KeepLargestDays(days, kMaxStoredDays);
  return days;
}

void DayHistogram::FinishRun() {
  if (current_run_.row_count == 0) return;
  if (row_counts_.size() < kMaxTrackedDays || row_counts_.contains(current_run_.day)) {
    row_counts_[current_run_.day] += current_run_.row_count;
  }
  current_run_.row_count = 0;
}

}  // namespace waybill
