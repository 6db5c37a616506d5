#pragma once

#include <span>
#include <vector>

#include "part/part_encoding.h"
#include "part/part_merger.h"

namespace waybill {

struct PlannedOutput {
  HashRange hash_range;
  PartEncoding encoding;
};

// Decides, from the inputs' footers, which output each row of a merge goes to. Rows are divided
// into groups, one for each separated day and one for the rest, and each group into hash cells.
class MergePlan {
 public:
  static StatusOr<MergePlan> Create(std::span<const VisiblePart> inputs,
                                    const MergeOptions& options, PartId& failed_part);

  size_t GetGroupCount() const { return separated_days_.size() + 1; }
  size_t FindGroup(int64_t time_us) const {
    return std::ranges::find(separated_days_, GetDay(time_us)) - separated_days_.begin();
  }

  // Returns the coarsest aligned cell around hash, cut to the hull of the inputs' visible ranges,
  // whose estimated size is within the target. Every hash in the result gives the same result.
  PlannedOutput PlanOutput(size_t group, uint64_t hash) const;

 private:
  // Rows are assumed to be uniform over hash_range.
  struct InputEstimate {
    HashRange hash_range;
    uint64_t row_count = 0;
    double bytes_per_row = 0;
    bool has_large_encoding = false;
    std::vector<DayCount> days;
    std::vector<uint64_t> group_row_counts;
  };

  struct SizeEstimate {
    double row_count = 0;
    double byte_count = 0;
  };

  static StatusOr<InputEstimate> EstimateInput(const VisiblePart& input);
  void SelectDays(uint64_t min_day_row_count);
  void CountGroupRows(InputEstimate& input) const;
  SizeEstimate EstimateSize(size_t group, HashRange hash_range) const;

  uint16_t format_version_ = 0;
  uint64_t row_count_ = 0;
  bool has_erasure_rows_ = false;
  uint64_t target_part_bytes_ = 0;
  HashRange hull_ = HashRange::MakeEmpty();
  std::vector<InputEstimate> inputs_;
  std::vector<int64_t> separated_days_;  // Largest first.
};

}  // namespace waybill
