#pragma once

#include <functional>
#include <map>

#include "common/range.h"
#include "runtime/clock.h"

namespace waybill {

// However long the feed pauses for commits, a node serves each hash range faster than it is written
// to, so that one consumer of it catches up. See journal/background-work.md.
class FeedRateFloor {
 public:
  // Returns an estimate of the rows that the whole cluster has inserted. It never decreases.
  using RowCounter = std::function<double()>;

  explicit FeedRateFloor(const Clock& clock) : clock_(clock) {}

  void SetRowCounter(RowCounter count_rows);
  // Returns when a page of row_count rows may start. If that is before deadline, it is reserved;
  // otherwise the result is deadline.
  TimePoint ReservePage(HashRange hash_range, size_t row_count, TimePoint deadline);
  // For the rows of a reservation that its page did not have.
  void ReleaseRows(HashRange hash_range, size_t row_count);

 private:
  void UpdateWriteRate(TimePoint now);
  Duration ComputeReadDuration(HashRange hash_range, size_t row_count) const;

  const Clock& clock_;
  RowCounter count_rows_ = [] { return 0.0; };
  double write_rate_ = 0;  // In rows a second.
  double sampled_row_count_ = 0;
  TimePoint sample_time_ = clock_.GetTime();
  std::map<HashRange, TimePoint> next_start_times_;  // Those that have passed may be absent.
};

}  // namespace waybill
