#include "part/merge_plan.h"

#include <algorithm>
#include <cmath>

namespace waybill {
namespace {

double GetWidth(HashRange range) {
  return range.IsEmpty() ? 0 : double(range.last - range.first) + 1;
}

}  // namespace

StatusOr<MergePlan> MergePlan::Create(std::span<const VisiblePart> inputs,
                                      const MergeOptions& options, PartId& failed_part) {
  MergePlan plan;
  plan.format_version_ = options.format_version;
  plan.target_part_bytes_ = options.target_part_bytes;
  for (const VisiblePart& input : inputs) {
    if (!input.visible_range.IsEmpty()) plan.hull_.Include(input.visible_range);
    StatusOr<InputEstimate> estimate = EstimateInput(input);
    if (!estimate.ok()) {
      failed_part = input.part->GetInfo().id;
      return std::move(estimate).status();
    }
    plan.has_erasure_rows_ |= HasErasureRows(input.part->GetInfo());
    plan.row_count_ += estimate->row_count;
    if (estimate->row_count > 0) plan.inputs_.push_back(*std::move(estimate));
  }
  plan.SelectDays(options.min_day_row_count);
  for (InputEstimate& input : plan.inputs_) plan.CountGroupRows(input);
  return plan;
}

StatusOr<MergePlan::InputEstimate> MergePlan::EstimateInput(const VisiblePart& input) {
  const PartInfo& info = input.part->GetInfo();
  const PageSource& source = input.part->GetPageSource();
  const auto footer = source.LoadFooter(ReadMode::kBlocking);
  if (!footer.ok()) return source.AnnotateError(footer.status());
  InputEstimate estimate{.hash_range = input.visible_range.Intersect(info.hash_range)};
  ASSIGN_OR_RETURN(estimate.row_count, input.part->CountRows(input.visible_range, TimeRange{}));
  if (estimate.row_count == 0) return estimate;

  estimate.bytes_per_row = double(info.byte_count) / double(info.row_count);
  const StatusOr<bool> has_large_encoding = HasLargeEncoding(source);
  if (!has_large_encoding.ok()) return source.AnnotateError(has_large_encoding.status());
  estimate.has_large_encoding = *has_large_encoding;
  estimate.days = (*footer)->days;
  const double visible_fraction = double(estimate.row_count) / double(info.row_count);
  for (DayCount& day : estimate.days) {
    day.row_count = std::llround(double(day.row_count) * visible_fraction);
  }
  return estimate;
}

void MergePlan::SelectDays(uint64_t min_day_row_count) {
  absl::btree_map<int64_t, uint64_t> row_counts;
  for (const InputEstimate& input : inputs_) {
    for (const DayCount& day : input.days) row_counts[day.day] += day.row_count;
  }
  std::vector<DayCount> days;
  for (const auto& [day, row_count] : row_counts) {
    if (row_count >= min_day_row_count) days.push_back({day, row_count});
  }
  KeepLargestDays(days, kMaxSeparatedDays);
  for (const DayCount& day : days) separated_days_.push_back(day.day);
  // A replica loads every part with erasures, and such a part never expires as a whole.
  constexpr int64_t kErasureDay = GetDay(kErasureTime);
  if (has_erasure_rows_ && std::ranges::count(separated_days_, kErasureDay) == 0) {
    separated_days_.push_back(kErasureDay);
  }
}

void MergePlan::CountGroupRows(InputEstimate& input) const {
  uint64_t remaining_row_count = input.row_count;
  for (const int64_t day : separated_days_) {
    const auto found = std::ranges::find(input.days, day, &DayCount::day);
    const uint64_t row_count =
        found == input.days.end() ? 0 : std::min(found->row_count, remaining_row_count);
    input.group_row_counts.push_back(row_count);
    remaining_row_count -= row_count;
  }
  input.group_row_counts.push_back(remaining_row_count);
}

MergePlan::SizeEstimate MergePlan::EstimateSize(size_t group, HashRange hash_range) const {
  SizeEstimate size;
  for (const InputEstimate& input : inputs_) {
    const double fraction =
        GetWidth(input.hash_range.Intersect(hash_range)) / GetWidth(input.hash_range);
    const double row_count = fraction * double(input.group_row_counts[group]);
    size.row_count += row_count;
    size.byte_count += row_count * input.bytes_per_row;
  }
  return size;
}

PlannedOutput MergePlan::PlanOutput(size_t group, uint64_t hash) const {
  // Each cell is sized by itself. With one size for all, a narrow and dense input would cut a wide
  // and sparse one into an output per shipment.
  for (uint64_t offset_mask = UINT64_MAX;; offset_mask >>= 1) {
    const HashRange cell = hull_.Intersect({hash & ~offset_mask, hash | offset_mask});
    const SizeEstimate size = EstimateSize(group, cell);
    if (size.byte_count <= double(target_part_bytes_) || offset_mask == 0) {
      const SizeEstimate group_size = EstimateSize(group, hull_);
      const bool has_large_input = std::ranges::any_of(inputs_, [&](const InputEstimate& input) {
        return input.has_large_encoding && input.group_row_counts[group] > 0;
      });
      return {cell, ChooseMergeEncoding(format_version_, {size.row_count, group_size.row_count,
                                                          group_size.byte_count, double(row_count_),
                                                          has_large_input})};
    }
  }
}

}  // namespace waybill
