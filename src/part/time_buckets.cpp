#include "part/time_buckets.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "part/column_scanner.h"

namespace waybill {
namespace {

// This takes half a byte for each row, and keeps 3% of late rows apart.
constexpr size_t kRowsPerRange = 32;
constexpr size_t kMinRangeCount = 64;

struct BucketCollector final : ColumnVisitor {
  void AddBatch(ColumnBatch& batch, RowSelection& rows) override {
    const std::span<const int64_t> times = batch.ReadTimes();
    for (const uint16_t row_index : rows) buckets.insert(TimeBuckets::GetBucket(times[row_index]));
  }

  absl::flat_hash_set<int64_t> buckets;
};

}  // namespace

StatusOr<TimeBuckets> TimeBuckets::Read(const Part& part) {
  BucketCollector collector;
  const auto scanner = ColumnScanner::Create(part, {});
  for (bool has_more = true; has_more;) {
    ASSIGN_OR_RETURN(has_more, scanner->ScanNextRows(collector));
  }
  return TimeBuckets({collector.buckets.begin(), collector.buckets.end()},
                     kMinRangeCount + part.GetInfo().row_count / kRowsPerRange);
}

TimeBuckets::TimeBuckets(std::vector<int64_t> buckets, size_t max_range_count) {
  std::sort(buckets.begin(), buckets.end());
  int64_t max_closed_gap = 1;
  if (buckets.size() > max_range_count) {
    std::vector<int64_t> gaps(buckets.size() - 1);
    for (size_t index = 0; index < gaps.size(); ++index) {
      gaps[index] = buckets[index + 1] - buckets[index];
    }
    const auto longest_closed = gaps.end() - ptrdiff_t(max_range_count);
    std::nth_element(gaps.begin(), longest_closed, gaps.end());
    max_closed_gap = std::max(max_closed_gap, *longest_closed);
  }
  for (const int64_t bucket : buckets) {
    if (ranges_.empty() || bucket - ranges_.back().last > max_closed_gap) {
      ranges_.push_back({bucket, bucket});
    }
    ranges_.back().last = bucket;
  }
  ranges_.shrink_to_fit();
}

}  // namespace waybill
