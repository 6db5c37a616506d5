#pragma once

#include "query/group_table.h"
#include "query/query_execution.h"

namespace waybill {

class AggregateExecution final : public QueryExecution, private ColumnVisitor {
 public:
  AggregateExecution(QueryInput input, GroupTable table)
      : QueryExecution(std::move(input)), table_(std::move(table)) {}

  size_t GetMemoryBytes() const override;
  // Call it once the query has finished.
  proto::AggregateResponse TakeResponse() { return std::move(response_); }

 private:
  StatusOr<bool> Advance() override;
  bool TryAddBounds(TimeRange time_range, uint64_t row_count) override;
  void AddBatch(ColumnBatch& batch, RowSelection& rows) override;

  std::optional<GroupTable> table_;  // The last slice frees it, so that the event loop does not.
  size_t next_part_index_ = 0;
  proto::AggregateResponse response_;
};

}  // namespace waybill
