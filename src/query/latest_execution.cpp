#include "query/latest_execution.h"

#include <algorithm>
#include <functional>
#include <iterator>

namespace waybill {
namespace {

// The first window has about this many stored rows, so that a short page reads little.
constexpr double kFirstWindowRowCount = 4096;
// A window may shrink again, which discards work, so it grows by at most this factor.
constexpr double kMaxWindowGrowth = 4;
constexpr double kTargetWindowBytes = 0.8 * LatestExecution::kMaxWindowBytes;

double CountHashes(HashRange range) { return double(range.last - range.first) + 1; }

}  // namespace

StatusOr<bool> LatestExecution::Advance() {
  const QueryInput& input = GetInput();
  if (!window_) StartFirstWindow();
  while (next_part_index_ < input.parts.size()) {
    const VisiblePart& part = input.parts[next_part_index_++];
    if (!part.visible_range.Overlaps(*window_)) continue;
    StartScan(part, {.hash_range = *window_, .hashes = input.shipment_hashes}, *this);
    return true;
  }
  bool has_more = !last_rows_.empty() || window_->last < input.hash_range.last;
  if (!last_rows_.empty()) {
    ASSIGN_OR_RETURN(has_more, DrainRows());
  } else if (has_more) {
    const double growth = kTargetWindowBytes / double(peak_window_bytes_ + 1);
    StartWindow(window_->last + 1, CountHashes(*window_) * std::min(growth, kMaxWindowGrowth));
  }
  if (has_more) return true;
  last_rows_.clear();
  window_bytes_ = 0;
  RETURN_IF_ERROR(FinishResult());
  return false;
}

void LatestExecution::StartFirstWindow() {
  QueryInput& input = GetInput();
  // With the newest parts first, most rows of the others are never built.
  std::ranges::stable_sort(input.parts, std::greater(), [](const VisiblePart& part) {
    return part.part->GetInfo().time_range.last;
  });
  double row_count = 1;
  for (const VisiblePart& part : input.parts) {
    const PartInfo& info = part.part->GetInfo();
    const HashRange overlap = info.hash_range.Intersect(input.hash_range);
    if (overlap.IsEmpty()) continue;
    row_count += double(info.row_count) * CountHashes(overlap) / CountHashes(info.hash_range);
  }
  const double share = input.shipment_hashes.empty() ? kFirstWindowRowCount / row_count : 1;
  StartWindow(input.hash_range.first, CountHashes(input.hash_range) * share);
}

void LatestExecution::StartWindow(uint64_t first_hash, double hash_count) {
  window_ = {first_hash, GetInput().hash_range.last};
  if (hash_count < double(window_->last - first_hash)) {
    window_->last = first_hash + uint64_t(hash_count);
  }
  next_part_index_ = 0;
  peak_window_bytes_ = 0;
}

void LatestExecution::AddBatch(ColumnBatch& batch, RowSelection& rows) {
  if (HasFailed()) return;
  UpdateStatus(GetInput().filter.FilterRows(batch, rows));
  if (HasFailed() || rows.empty()) return;
  const std::span<const int64_t> times = batch.ReadTimes();
  const StringColumn shipment_ids = batch.ReadShipmentIds();
  RowSelection candidates;
  // A shipment's rows are adjacent, and sorted by time.
  for (auto first = rows.begin(); first != rows.end();) {
    const std::string_view shipment_id = shipment_ids.GetValue(*first);
    const auto end = std::find_if(first + 1, rows.end(), [&](uint16_t row_index) {
      return shipment_ids.GetValue(row_index) != shipment_id;
    });
    const int64_t last_time_us = times[*(end - 1)];
    const auto entry = last_rows_.find(ComputeShipmentKey(shipment_id));
    if (entry == last_rows_.end() || entry->second.position.time_us <= last_time_us) {
      std::copy_if(first, end, std::back_inserter(candidates),
                   [&](uint16_t row_index) { return times[row_index] == last_time_us; });
    }
    first = end;
  }
  if (candidates.empty()) return;
  batch.VisitRows(candidates, [this](const StampedRow& row) { OfferRow(row); });
}

void LatestExecution::OfferRow(const StampedRow& row) {
  // The window may have shrunk since this scan started.
  if (row.GetHash() > window_->last) return;
  const auto position = TimelinePosition::FromRow(row, row.stamp.order_version);
  const auto [entry, is_new] = last_rows_.try_emplace(ComputeShipmentKey(row.GetShipmentId()));
  LastRow& last_row = entry->second;
  if (!is_new && position < last_row.position) return;
  if (!is_new) window_bytes_ -= GetEntryBytes(last_row);
  last_row = {position, std::string(row.GetBytes())};
  window_bytes_ += GetEntryBytes(last_row);
  ShrinkWindow();
  peak_window_bytes_ = std::max(peak_window_bytes_, window_bytes_);
}

void LatestExecution::ShrinkWindow() {
  while (window_bytes_ > kMaxWindowBytes) {
    const uint64_t hash = last_rows_.rbegin()->first.position.hash;
    if (hash == last_rows_.begin()->first.position.hash) return;
    window_->last = hash - 1;
    while (last_rows_.rbegin()->first.position.hash == hash) {
      window_bytes_ -= GetEntryBytes(last_rows_.rbegin()->second);
      last_rows_.erase(std::prev(last_rows_.end()));
    }
  }
}

StatusOr<bool> LatestExecution::DrainRows() {
  columns_.ClearRows();
  auto end = last_rows_.begin();
  for (; end != last_rows_.end() && !columns_.IsFull(); ++end) {
    columns_.AddRow(RowView(end->second.bytes.data()).DecodeFields());
    window_bytes_ -= GetEntryBytes(end->second);
  }
  RowSelection rows = columns_.SelectAllRows();
  RETURN_IF_ERROR(latest_filter_.FilterRows(columns_, rows));
  StatusOr<bool> needs_more = rows.empty() ? true : AddLatestRows(columns_, rows);
  last_rows_.erase(last_rows_.begin(), end);
  return needs_more;
}

size_t LatestAggregateExecution::GetMemoryBytes() const {
  return LatestExecution::GetMemoryBytes() +
         (table_ ? table_->GetMemoryBytes() : response_.groups().size());
}

StatusOr<bool> LatestAggregateExecution::AddLatestRows(ColumnBatch& batch,
                                                       const RowSelection& rows) {
  RETURN_IF_ERROR(table_->AddBatch(batch, rows));
  return true;
}

Status LatestAggregateExecution::FinishResult() {
  ASSIGN_OR_RETURN(*response_.mutable_groups(), table_->EncodeGroups());
  table_.reset();
  return OkStatus();
}

size_t LatestScanExecution::GetMemoryBytes() const {
  return LatestExecution::GetMemoryBytes() + page_.GetByteCount() + response_.rows().size();
}

StatusOr<bool> LatestScanExecution::AddLatestRows(ColumnBatch& batch, const RowSelection& rows) {
  batch.VisitRows(rows, [this](const StampedRow& row) { page_.OfferRow(row, 0); });
  return !page_.IsTruncated();
}

Status LatestScanExecution::FinishResult() {
  page_.MoveRows(response_);
  response_.set_manifest_version(GetInput().manifest_version);
  response_.set_has_more(page_.IsTruncated());
  return OkStatus();
}

}  // namespace waybill
