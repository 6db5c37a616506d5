#include "part/order_changes.h"

#include <algorithm>
#include <tuple>

#include "part/part_merger.h"
#include "part/row_order.h"

namespace waybill {
namespace {

auto GetSortKey(const OrderChange& change) {
  return std::tuple(change.hash, change.time_us, change.row_digest, int64_t(change.order_version));
}

}  // namespace

OrderChanges::OrderChanges(std::vector<OrderChange> changes) : changes_(std::move(changes)) {
  std::ranges::sort(changes_, {}, GetSortKey);
}

HashRange OrderChanges::FindHashRange(HashRange hash_range, TimeRange time_range) const {
  HashRange hull = HashRange::MakeEmpty();
  for (auto change = std::ranges::lower_bound(changes_, hash_range.first, {}, &OrderChange::hash);
       change != changes_.end() && change->hash <= hash_range.last; ++change) {
    if (time_range.Contains(change->time_us)) hull.Include(change->hash);
  }
  return hull;
}

RowStamp OrderChanges::ComputeStamp(const StampedRow& row) const {
  const uint64_t digest = row.ComputeDigest();
  const auto change = std::ranges::lower_bound(
      changes_, std::tuple(row.GetHash(), row.GetTime(), digest, INT64_MIN), {}, GetSortKey);
  const bool is_lowered = change != changes_.end() && change->hash == row.GetHash() &&
                          change->time_us == row.GetTime() && change->row_digest == digest &&
                          IsLowerOrder(change->order_version, row.stamp.order_version);
  return is_lowered ? RowStamp{row.stamp.commit_version, change->order_version} : row.stamp;
}

StatusOr<bool> OrderChanges::AffectsPart(const VisiblePart& part, int64_t cutoff_us) const {
  const HashRange hash_range = FindHashRange(part.visible_range, part.part->GetInfo().time_range);
  bool is_affected = false;
  const auto check_row = [&](const StampedRow& row) {
    is_affected = row.GetTime() >= cutoff_us && ComputeStamp(row) != row.stamp;
    return !is_affected;
  };
  PartId failed_part;
  RETURN_IF_ERROR(ScanParts({&part, 1}, hash_range, std::nullopt, check_row, failed_part));
  return is_affected;
}

}  // namespace waybill
