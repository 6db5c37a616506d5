#include "router/feed_rate_floor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace waybill {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kCatchUpFactor = 1.5;
constexpr Duration kSampleInterval = 1s;
// A consumer makes up for a slow page, or for a pause between two windows, of up to this length.
constexpr Duration kBurstDuration = 500ms;
// At a lower write rate, the pacer's own floor is the higher one.
constexpr Duration kMaxReadDuration = 1s;

}  // namespace

void FeedRateFloor::SetRowCounter(RowCounter count_rows) {
  count_rows_ = std::move(count_rows);
  sampled_row_count_ = count_rows_();
}

TimePoint FeedRateFloor::ReservePage(HashRange hash_range, size_t row_count, TimePoint deadline) {
  const TimePoint now = clock_.GetTime();
  if (now - sample_time_ >= kSampleInterval) UpdateWriteRate(now);
  TimePoint& next_start_time = next_start_times_.try_emplace(hash_range, now).first->second;
  const TimePoint start_time = std::max(next_start_time, now - kBurstDuration);
  if (start_time >= deadline) return deadline;
  next_start_time = start_time + ComputeReadDuration(hash_range, row_count);
  return start_time;
}

void FeedRateFloor::ReleaseRows(HashRange hash_range, size_t row_count) {
  const auto entry = next_start_times_.find(hash_range);
  if (entry != next_start_times_.end()) entry->second -= ComputeReadDuration(hash_range, row_count);
}

void FeedRateFloor::UpdateWriteRate(TimePoint now) {
  const double row_count = count_rows_();
  write_rate_ = (row_count - std::exchange(sampled_row_count_, row_count)) /
                Seconds(now - std::exchange(sample_time_, now)).count();
  std::erase_if(next_start_times_,
                [now](const auto& entry) { return entry.second <= now - kBurstDuration; });
}

Duration FeedRateFloor::ComputeReadDuration(HashRange hash_range, size_t row_count) const {
  const double share = std::ldexp(double(hash_range.last - hash_range.first) + 1, -64);
  const double read_rate = std::max(kCatchUpFactor * write_rate_ * share, 1.0);
  return std::chrono::duration_cast<Duration>(
      std::min<Seconds>(Seconds(double(row_count) / read_rate), kMaxReadDuration));
}

}  // namespace waybill
