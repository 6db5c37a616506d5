#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "part/part.h"

namespace waybill {

// The intervals of about 65 ms in which a part has rows, or a superset of them. Unlike the part's
// time range, they stay narrow when it mixes current rows with late ones.
class TimeBuckets {
 public:
  static constexpr int64_t GetBucket(int64_t time_us) { return time_us >> 16; }

  // Reads the time of each row. Blocks.
  static StatusOr<TimeBuckets> Read(const Part& part);
  explicit TimeBuckets(TimeRange times)
      : ranges_{{GetBucket(times.first), GetBucket(times.last)}} {}
  // It closes the shortest gaps until at most max_range_count ranges remain, which is at least 1.
  TimeBuckets(std::vector<int64_t> buckets, size_t max_range_count);

  // Ascending and disjoint.
  std::span<const Range<int64_t>> GetRanges() const { return ranges_; }

 private:
  std::vector<Range<int64_t>> ranges_;
};

}  // namespace waybill
