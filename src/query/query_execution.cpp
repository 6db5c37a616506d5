#include "query/query_execution.h"

namespace waybill {
namespace {

// In the unit of ColumnScanner::GetCost.
constexpr uint64_t kSliceCost = 32'768;
constexpr uint64_t kAdvanceCost = 16;
constexpr Duration kMaxSliceDuration = 20ms;

}  // namespace

void QueryExecution::StartScan(const VisiblePart& part, ScanRanges ranges, ColumnVisitor& visitor) {
  ranges.hash_range = ranges.hash_range.Intersect(input_.hash_range).Intersect(part.visible_range);
  ranges.time_range = ranges.time_range.Intersect(input_.time_range);
  ranges.erasures = part.erasures;
  scanner_ = ColumnScanner::Create(*part.part, ranges);
  visitor_ = &visitor;
  scanned_part_ = part.part->GetInfo().id;
  scan_cost_ = 0;
}

StatusOr<bool> QueryExecution::RunSlice(const Clock* clock) {
  const TimePoint start_time = clock != nullptr ? clock->GetTime() : TimePoint();
  for (uint64_t cost = 0; cost < kSliceCost;) {
    if (scanner_ == nullptr) {
      ASSIGN_OR_RETURN(const bool has_more, Advance());
      if (!has_more) return false;
      cost += kAdvanceCost;
      continue;
    }
    const StatusOr<bool> has_more_rows = scanner_->ScanNextRows(*visitor_);
    if (!has_more_rows.ok()) {
      failed_part_ = scanned_part_;
      return has_more_rows.status();
    }
    RETURN_IF_ERROR(status_);
    cost += scanner_->GetCost() - std::exchange(scan_cost_, scanner_->GetCost());
    if (!*has_more_rows) scanner_.reset();
    if (clock != nullptr && clock->GetTime() - start_time >= kMaxSliceDuration) break;
  }
  return true;
}

}  // namespace waybill
