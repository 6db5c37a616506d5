#include "replica/write/conditional_erasures.h"

#include <algorithm>

#include "manifest/pending_parts.h"

namespace waybill {
namespace {

bool CoversEvent(const Erasure& erasure, RowView event) {
  if (IsErasureRow(event) || !erasure.time_range.Contains(event.GetTime()) ||
      event.GetShipmentId() != erasure.shipment_id) {
    return false;
  }
  return erasure.kind == Erasure::Kind::kErase || event.ComputeTieBreaker() == erasure.event_digest;
}

bool CoversBatchRow(const RowBatch& erasures, const RowBatch& events) {
  return erasures.erasure_check_version &&
         std::ranges::any_of(erasures.GetRows(), [&](RowView row) {
           const std::optional<Erasure> erasure = ParseErasureRow(row);
           return erasure &&
                  std::ranges::any_of(SelectRows(events.GetRows(), {row.GetHash(), row.GetHash()}),
                                      [&](RowView event) { return CoversEvent(*erasure, event); });
         });
}

// Pins the parts that have an event which was inserted after version.
StatusOr<std::vector<VisiblePart>> PinLaterParts(const ShardState& state, LogIndex version) {
  RETURN_IF_ERROR(CheckNoPendingPart(state.GetManifest(), state.GetHashRange(), {}));
  std::vector<VisiblePart> parts;
  if (version >= state.GetManifest().GetHeadVersion()) return parts;
  for (const auto& [id, part] : state.GetIndex().GetParts()) {
    if (part.entry.insert_versions.last <= version ||
        part.entry.part.time_range.first > kLastEventTime) {
      continue;
    }
    if (!part.stored) {
      return MakeError(StatusCode::kUnavailable,
                       "part {}, whose events the erasures may cover, is missing", id);
    }
    parts.push_back(part.Pin(state.GetErasureIndex().GetSet()));
  }
  return parts;
}

StatusOr<std::vector<uint32_t>> FindCoveringErasures(std::span<const RowView> rows,
                                                     std::span<const VisiblePart> parts,
                                                     int64_t cutoff_us, ReadMode mode) {
  std::vector<uint32_t> row_indexes;
  for (uint32_t index = 0; index < rows.size(); ++index) {
    ASSIGN_OR_RETURN(const bool covers_event,
                     CoversStoredEvent(rows[index], parts, cutoff_us, mode));
    if (covers_event) row_indexes.push_back(index);
  }
  return row_indexes;
}

void FinishCheck(std::span<const uint32_t> row_indexes, LogIndex version, RowBatch& batch) {
  batch.RemoveRows(row_indexes);
  batch.erasure_check_version = std::max(batch.erasure_check_version.value_or(0), version);
}

}  // namespace

StatusOr<bool> CoversStoredEvent(RowView erasure_row, std::span<const VisiblePart> parts,
                                 int64_t cutoff_us, ReadMode mode) {
  const std::optional<Erasure> erasure = ParseErasureRow(erasure_row);
  if (!erasure) return false;
  const ShipmentScan scan{erasure->shipment_id, erasure_row.GetHash(),
                          erasure->time_range.Intersect({cutoff_us, kLastEventTime})};
  bool covers_event = false;
  for (const VisiblePart& part : parts) {
    if (covers_event || !scan.time_range.Overlaps(part.part->GetInfo().time_range)) continue;
    const Status status = part.ScanShipment(scan, mode, [&](RowView event) {
      covers_event |= CoversEvent(*erasure, event);
      return !covers_event;
    });
    if (!status.ok()) return MakeError(StatusCode::kUnavailable, "cannot read a part: {}", status);
  }
  return covers_event;
}

Task<Status> DropCoveringErasures(NodeContext& context, const ShardState& state, RowBatch& batch) {
  const LogIndex version = state.GetVersion();
  CO_ASSIGN_OR_RETURN(std::vector<VisiblePart> parts,
                      PinLaterParts(state, batch.erasure_check_version.value_or(0)));
  std::string rows;
  for (const RowView row : batch.GetRows()) rows += row.GetBytes();
  auto find_erasures = [rows = std::move(rows), parts = std::move(parts),
                        cutoff_us = state.GetCutoff()] {
    return FindCoveringErasures(SplitRows(rows), parts, cutoff_us, ReadMode::kBlocking);
  };
  CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> row_indexes,
                      co_await RunOnWorker(context.runtime.workers, Lane::kDuplicateCheck,
                                           std::move(find_erasures)));
  FinishCheck(row_indexes, version, batch);
  co_return OkStatus();
}

bool TryDropCoveringErasures(const ShardState& state, RowBatch& batch) {
  const auto parts = PinLaterParts(state, batch.erasure_check_version.value_or(0));
  if (!parts.ok()) return false;
  const auto row_indexes =
      FindCoveringErasures(batch.GetRows(), *parts, state.GetCutoff(), ReadMode::kCachedOnly);
  if (row_indexes.ok()) FinishCheck(*row_indexes, state.GetVersion(), batch);
  return row_indexes.ok();
}

bool HasErasureConflict(const RowBatch& left, const RowBatch& right) {
  return CoversBatchRow(left, right) || CoversBatchRow(right, left);
}

}  // namespace waybill
