// Queries over each shipment's last event. See journal/latest-queries.md.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "query/group_table.h"
#include "query/query_execution.h"
#include "query/row_columns.h"
#include "query/scan_order.h"
#include "query/timeline_position.h"

namespace waybill {

// Finds the last rows for one window of hashes at a time, so its memory does not depend on the
// number of shipments.
class LatestExecution : public QueryExecution, private ColumnVisitor {
 public:
  // A window shrinks when its rows pass this size.
  static constexpr size_t kMaxWindowBytes = 2 * kMiB;

  size_t GetMemoryBytes() const override { return window_bytes_; }

 protected:
  LatestExecution(QueryInput input, RowFilter latest_filter)
      : QueryExecution(std::move(input)), latest_filter_(std::move(latest_filter)) {}

  // Receives the accepted rows in the order of ComputeShipmentKey. rows is not empty. Returns
  // false if the result needs no further row.
  virtual StatusOr<bool> AddLatestRows(ColumnBatch& batch, const RowSelection& rows) = 0;
  virtual Status FinishResult() = 0;

 private:
  struct LastRow {
    TimelinePosition position;
    std::string bytes;
  };
  using LastRows = absl::btree_map<ScanKey, LastRow>;

  static size_t GetEntryBytes(const LastRow& row) {
    return sizeof(LastRows::value_type) + row.bytes.size();
  }

  StatusOr<bool> Advance() override;
  void AddBatch(ColumnBatch& batch, RowSelection& rows) override;

  void StartFirstWindow();
  void StartWindow(uint64_t first_hash, double hash_count);
  void OfferRow(const StampedRow& row);
  void ShrinkWindow();
  // Passes on one batch of last_rows_, and removes it. Returns as AddLatestRows.
  StatusOr<bool> DrainRows();

  RowFilter latest_filter_;
  std::optional<HashRange> window_;
  size_t next_part_index_ = 0;
  LastRows last_rows_;
  size_t window_bytes_ = 0;
  size_t peak_window_bytes_ = 0;
  RowColumns columns_;
};

class LatestAggregateExecution final : public LatestExecution {
 public:
  using Response = proto::AggregateResponse;

  LatestAggregateExecution(QueryInput input, RowFilter latest_filter, GroupTable table)
      : LatestExecution(std::move(input), std::move(latest_filter)), table_(std::move(table)) {}

  size_t GetMemoryBytes() const override;
  // Call it once the query has finished.
  proto::AggregateResponse TakeResponse() { return std::move(response_); }

 private:
  StatusOr<bool> AddLatestRows(ColumnBatch& batch, const RowSelection& rows) override;
  Status FinishResult() override;

  std::optional<GroupTable> table_;  // The last slice frees it, so that the event loop does not.
  proto::AggregateResponse response_;
};

class LatestScanExecution final : public LatestExecution {
 public:
  using Response = proto::ScanResponse;

  LatestScanExecution(QueryInput input, RowFilter latest_filter, const proto::ScanRequest& request)
      : LatestExecution(std::move(input), std::move(latest_filter)), page_(request) {}

  size_t GetMemoryBytes() const override;
  // Call it once the query has finished.
  proto::ScanResponse TakeResponse() { return std::move(response_); }

 private:
  StatusOr<bool> AddLatestRows(ColumnBatch& batch, const RowSelection& rows) override;
  Status FinishResult() override;

  RowPage page_;
  proto::ScanResponse response_;
};

}  // namespace waybill
