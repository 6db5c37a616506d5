#include "query/aggregate_execution.h"

namespace waybill {

size_t AggregateExecution::GetMemoryBytes() const {
  return table_ ? table_->GetMemoryBytes() : response_.groups().size();
}

StatusOr<bool> AggregateExecution::Advance() {
  const QueryInput& input = GetInput();
  if (next_part_index_ < input.parts.size()) {
    StartScan(input.parts[next_part_index_++], {.hashes = input.shipment_hashes}, *this);
    return true;
  }
  ASSIGN_OR_RETURN(*response_.mutable_groups(), table_->EncodeGroups());
  table_.reset();
  return false;
}

bool AggregateExecution::TryAddBounds(TimeRange time_range, uint64_t row_count) {
  if (!GetInput().filter.IsEmpty()) return false;
  const StatusOr<bool> is_added = table_->TryAddBounds(time_range, row_count);
  UpdateStatus(is_added.status());
  return is_added.value_or(true);
}

void AggregateExecution::AddBatch(ColumnBatch& batch, RowSelection& rows) {
  if (HasFailed()) return;
  UpdateStatus(GetInput().filter.FilterRows(batch, rows));
  if (!HasFailed() && !rows.empty()) UpdateStatus(table_->AddBatch(batch, rows));
}

}  // namespace waybill
