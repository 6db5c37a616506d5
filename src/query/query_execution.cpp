#include "query/query_execution.h"

#include <algorithm>

namespace waybill {
namespace {

// In the unit of ColumnScanner::GetCost.
constexpr uint64_t kSliceCost = 32'768;
constexpr uint64_t kAdvanceCost = 16;
constexpr Duration kMaxSliceDuration = 20ms;
// A larger scan would evict the pages of lookups, and probably its own before it is repeated.
constexpr uint64_t kMaxCachedScanBytes = 1024 * kMiB;
constexpr size_t kMaxPrefetchedBlockCount = 2 * kMaxConcurrentReads;

}  // namespace

QueryExecution::QueryExecution(QueryInput input) : input_(std::move(input)) {
  uint64_t byte_count = 0;
  for (const VisiblePart& part : input_.parts) {
    const auto listed = input_.part_hashes.find(part.part->GetInfo().id);
    if (listed == input_.part_hashes.end()) {
      byte_count += part.part->GetInfo().byte_count;
      continue;
    }
    for (const ListedShipment& shipment : listed->second) {
      if (!shipment.block) continue;
      byte_count += shipment.block->page.size;
      if (prefetched_blocks_.size() < kMaxPrefetchedBlockCount) {
        prefetched_blocks_.emplace_back(part.part, shipment.block->page);
      }
    }
  }
  input_.should_bypass_page_cache |=
      byte_count > kMaxCachedScanBytes && input_.shipment_hashes.empty();
}

void QueryExecution::ListShipments(std::span<const ListedShipment> shipments, ScanRanges& ranges) {
  scanned_hashes_.clear();
  scanned_blocks_.clear();
  bool has_all_blocks = true;
  for (const auto& [hash, block] : shipments) {
    if (!ranges.hash_range.Contains(hash) ||
        (!ranges.hashes.empty() && !std::ranges::binary_search(ranges.hashes, hash))) {
      continue;
    }
    scanned_hashes_.push_back(hash);
    has_all_blocks &= block.has_value();
    if (block &&
        (scanned_blocks_.empty() || scanned_blocks_.back().page.offset != block->page.offset)) {
      scanned_blocks_.push_back(*block);
    }
  }
  ranges.hashes = scanned_hashes_;
  if (has_all_blocks) ranges.blocks = scanned_blocks_;
  if (scanned_hashes_.empty()) ranges.hash_range = HashRange::MakeEmpty();
}

void QueryExecution::StartScan(const VisiblePart& part, ScanRanges ranges, ColumnVisitor& visitor) {
  ranges.hash_range = ranges.hash_range.Intersect(input_.hash_range).Intersect(part.visible_range);
  ranges.time_range = ranges.time_range.Intersect(input_.time_range);
  ranges.erasures = part.erasures;
  ranges.should_bypass_page_cache = input_.should_bypass_page_cache;
  if (const auto listed = input_.part_hashes.find(part.part->GetInfo().id);
      listed != input_.part_hashes.end()) {
    ListShipments(listed->second, ranges);
  }
  scanner_ = ColumnScanner::Create(*part.part, ranges);
  visitor_ = &visitor;
  scanned_part_ = part.part->GetInfo().id;
  scan_cost_ = 0;
}

StatusOr<bool> QueryExecution::RunSlice(const Clock* clock) {
  const TimePoint start_time = clock != nullptr ? clock->GetTime() : TimePoint();
  for (const auto& [part, page] : std::exchange(prefetched_blocks_, {})) {
    part->GetPageSource().PrefetchPage(page);
  }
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
