#include "part/duplicate_rows.h"

#include "part/part_merger.h"

namespace waybill {
namespace {

constexpr size_t kProbeBatchBytes = kMiB;

StatusOr<bool> ContainsAnyRow(const Part& part, std::string_view row_bytes) {
  const std::vector<RowView> rows = SplitRows(row_bytes);
  std::vector<uint64_t> digests;
  digests.reserve(rows.size());
  for (const RowView row : rows) digests.push_back(row.ComputeDigest());
  std::vector<uint32_t> indexes;
  RETURN_IF_ERROR(part.FindRows(rows, digests, ReadMode::kBlocking, indexes));
  return !indexes.empty();
}

}  // namespace

StatusOr<bool> HaveCommonRow(const VisiblePart& left, const VisiblePart& right,
                             PartId& failed_part) {
  if (left.part->GetInfo().row_count > right.part->GetInfo().row_count) {
    return HaveCommonRow(right, left, failed_part);
  }
  const PartInfo& probed = right.part->GetInfo();
  StatusOr<bool> is_found = false;
  std::string batch;
  const auto add_row = [&](RowView row) {
    if (probed.time_range.Contains(row.GetTime())) batch += row.GetBytes();
    if (batch.size() < kProbeBatchBytes) return true;
    is_found = ContainsAnyRow(*right.part, batch);
    batch.clear();
    return is_found.ok() && !*is_found;
  };
  RETURN_IF_ERROR(ScanParts({&left, 1}, right.visible_range, std::nullopt, add_row, failed_part));
  if (!batch.empty()) is_found = ContainsAnyRow(*right.part, batch);
  if (!is_found.ok()) failed_part = probed.id;
  return is_found;
}

StatusOr<ErasedRows> SummarizeDuplicateRows(std::span<const VisiblePart> parts, int64_t cutoff_us,
                                            PartId& failed_part) {
  ErasedRows duplicates;
  const auto add_duplicate = [&](const StampedRow& row) {
    if (row.GetTime() < cutoff_us) return;
    const uint64_t digest = row.ComputeDigest();
    duplicates.summary += {1, digest};
    duplicates.stamp_digest += row.stamp.ComputeDigest(digest);
  };
  RETURN_IF_ERROR(ScanParts(
      parts, HashRange{}, std::nullopt, [](RowView) { return true; }, failed_part, kSkipErasedRow,
      add_duplicate));
  return duplicates;
}

}  // namespace waybill
