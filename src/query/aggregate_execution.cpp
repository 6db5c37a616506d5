#include "query/aggregate_execution.h"

#include <algorithm>
#include <functional>

namespace waybill {
namespace {

// About 5 ms of work. Each scan also opens the part, and loads its dictionary.
constexpr uint64_t kMinScanRowCount = 200'000;
// More scans balance the workers better, but each cut costs a count two blocks.
constexpr uint64_t kScansPerWorker = 4;

}  // namespace

AggregateExecution::AggregateExecution(QueryInput input, GroupTable table,
                                       proto::AggregateRequest request)
    : QueryExecution(std::move(input)), table_(std::move(table)), request_(std::move(request)) {
  queue_->parts = std::move(GetInput().parts);
}

std::vector<std::shared_ptr<QueryExecution>> AggregateExecution::MakeWorkers(size_t max_count) {
  const QueryInput& input = GetInput();
  uint64_t row_count = 0;
  for (const VisiblePart& part : queue_->parts) row_count += part.part->GetInfo().row_count;
  const size_t count = std::min<uint64_t>(max_count, row_count / kMinScanRowCount);
  // Without a limit, each worker could have a copy of very many groups.
  if (count < 2 || request_.max_group_bytes() == 0 || !input.shipment_hashes.empty()) return {};
  DivideParts(std::max(kMinScanRowCount, row_count / (count * kScansPerWorker)));
  while (workers_.size() < count) {
    // The filter and the table of this execution prove that both are valid.
    QueryInput worker_input{.hash_range = input.hash_range,
                            .time_range = input.time_range,
                            .filter = RowFilter::Create(request_.filter()).value(),
                            .should_bypass_page_cache = input.should_bypass_page_cache,
                            .part_hashes = input.part_hashes};
    workers_.push_back(std::make_shared<AggregateExecution>(
        std::move(worker_input), GroupTable::Create(request_.grouping()).value(), request_));
    workers_.back()->queue_ = queue_;
  }
  return {workers_.begin(), workers_.end()};
}

// The large parts go first, so that the workers finish together.
void AggregateExecution::DivideParts(uint64_t max_row_count) {
  std::vector<VisiblePart> parts = std::exchange(queue_->parts, {});
  std::ranges::stable_sort(parts, std::greater(),
                           [](const VisiblePart& part) { return part.part->GetInfo().row_count; });
  for (const VisiblePart& part : parts) {
    HashRange remaining = part.visible_range;
    const uint64_t scan_count = part.part->GetInfo().row_count / max_row_count;
    for (uint64_t count = scan_count; count > 1 && remaining.first < remaining.last; --count) {
      const uint64_t last_hash = remaining.first + (remaining.last - remaining.first) / count;
      queue_->parts.emplace_back(part).visible_range = {remaining.first, last_hash};
      remaining.first = last_hash + 1;
    }
    queue_->parts.emplace_back(part).visible_range = remaining;
  }
}

bool AggregateExecution::CheckGroupLimit() {
  if (request_.max_group_bytes() != 0 && table_->GetMemoryBytes() > request_.max_group_bytes()) {
    queue_->has_exceeded_limit = true;
  }
  return queue_->has_exceeded_limit;
}

size_t AggregateExecution::GetMemoryBytes() const {
  return table_ ? table_->GetMemoryBytes() : response_.groups().size();
}

StatusOr<bool> AggregateExecution::Advance() {
  if (CheckGroupLimit()) {
    response_.set_has_exceeded_limit(true);
  } else if (!workers_.empty()) {
    RETURN_IF_ERROR(table_->MergeGroups(workers_.back()->response_.groups()));
    workers_.pop_back();
    return true;
  } else if (const size_t index = queue_->next_index++; index < queue_->parts.size()) {
    StartScan(queue_->parts[index], {.hashes = GetInput().shipment_hashes}, *this);
    return true;
  } else {
    ASSIGN_OR_RETURN(*response_.mutable_groups(), table_->EncodeGroups());
  }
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
  if (HasFailed() || CheckGroupLimit()) return;
  UpdateStatus(GetInput().filter.FilterRows(batch, rows));
  if (!HasFailed() && !rows.empty()) UpdateStatus(table_->AddBatch(batch, rows));
}

}  // namespace waybill
