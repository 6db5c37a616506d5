#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "query/group_table.h"
#include "query/query_execution.h"

namespace waybill {

class AggregateExecution final : public QueryExecution, private ColumnVisitor {
 public:
  // If request, of input and table, has max_group_bytes, the execution obeys it and can have
  // workers.
  AggregateExecution(QueryInput input, GroupTable table, proto::AggregateRequest request = {});

  size_t GetMemoryBytes() const override;
  std::vector<std::shared_ptr<QueryExecution>> MakeWorkers(size_t max_count) override;
  // Call it once the query has finished.
  proto::AggregateResponse TakeResponse() { return std::move(response_); }

 private:
  // The scans that remain. Each worker takes the next one.
  struct ScanQueue {
    std::vector<VisiblePart> parts;  // Their visible ranges may be narrowed.
    std::atomic<size_t> next_index = 0;
    std::atomic<bool> has_exceeded_limit = false;
  };

  void DivideParts(uint64_t max_row_count);
  // Returns true once any worker's groups are too large.
  bool CheckGroupLimit();
  StatusOr<bool> Advance() override;
  bool TryAddBounds(TimeRange time_range, uint64_t row_count) override;
  TimeRange GetNeededTimes() const override {
    return queue_->has_exceeded_limit ? TimeRange::MakeEmpty() : TimeRange();
  }
  void AddBatch(ColumnBatch& batch, RowSelection& rows) override;

  std::optional<GroupTable> table_;  // The last slice frees it, so that the event loop does not.
  const proto::AggregateRequest request_;
  std::shared_ptr<ScanQueue> queue_ = std::make_shared<ScanQueue>();
  std::vector<std::shared_ptr<AggregateExecution>> workers_;  // Their groups are not merged yet.
  proto::AggregateResponse response_;
};

}  // namespace waybill
