#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "part/column_scanner.h"
#include "query/row_filter.h"
#include "query/snapshot_provider.h"
#include "runtime/clock.h"

namespace waybill {

// The rows that a query examines on one replica.
struct QueryInput {
  HashRange hash_range;
  TimeRange time_range;
  std::vector<VisiblePart> parts;
  RowFilter filter;
  std::vector<uint64_t> shipment_hashes;  // As ScanRanges::hashes.
  LogIndex manifest_version = 0;          // Of parts.
  bool should_bypass_page_cache = false;  // Also set if parts is large.
  PartHashes part_hashes;
};

// A query on one replica: a sequence of column scans, which can pause after any few thousand rows.
// It owns what it reads, so any one thread at a time may run it.
class QueryExecution {
 public:
  virtual ~QueryExecution() = default;

  // Blocks for a few milliseconds of work. Returns false once the query has finished. With a clock,
  // it also returns after the block in which its time ends, whatever the values cost.
  StatusOr<bool> RunSlice(const Clock* clock = nullptr);
  virtual size_t GetMemoryBytes() const = 0;
  // Returns at most max_count executions that share this one's scans, or none. They run
  // concurrently, and this one only after they have all finished.
  virtual std::vector<std::shared_ptr<QueryExecution>> MakeWorkers(size_t /*max_count*/) {
    return {};
  }
  void CopyFailedPart(const QueryExecution& worker) { failed_part_ = worker.failed_part_; }
  // The part whose read made RunSlice fail, if one did.
  const std::optional<PartId>& GetFailedPart() const { return failed_part_; }

 protected:
  explicit QueryExecution(QueryInput input);

  // Called whenever no scan is in progress. Returns false if the query has finished.
  virtual StatusOr<bool> Advance() = 0;
  // Scans the visible rows of part that are within ranges and within the input's ranges.
  void StartScan(const VisiblePart& part, ScanRanges ranges, ColumnVisitor& visitor);
  // For a visitor: fails the query unless status is OK.
  void UpdateStatus(const Status& status) { status_.Update(status); }
  bool HasFailed() const { return !status_.ok(); }
  QueryInput& GetInput() { return input_; }
  // Of the last scan, as ColumnScanner::GetCost.
  uint64_t GetScanCost() const { return scan_cost_; }

 private:
  void ListShipments(std::span<const ListedShipment> shipments, ScanRanges& ranges);

  QueryInput input_;
  // The first slice starts to read them all, so that the reads overlap.
  std::vector<std::pair<std::shared_ptr<const Part>, PageReference>> prefetched_blocks_;
  std::vector<uint64_t> scanned_hashes_;
  std::vector<BlockAddress> scanned_blocks_;
  std::unique_ptr<ColumnScanner> scanner_;
  ColumnVisitor* visitor_ = nullptr;
  PartId scanned_part_;
  uint64_t scan_cost_ = 0;
  std::optional<PartId> failed_part_;
  Status status_;
};

}  // namespace waybill
