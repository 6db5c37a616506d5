#include "replica/write/conditional_erasures.h"

#include <algorithm>

#include "common/log.h"
#include "manifest/accepted_loss.h"
#include "manifest/pending_parts.h"
#include "part/row_order.h"

namespace waybill {
namespace {

struct Candidate {
  uint32_t row_index = 0;
  std::string row;
  int64_t min_order_version = INT64_MIN;  // Of the events that it must not cover.
  uint64_t commit_version = 0;            // Of its attempt. 0 if it must not be compared.
};

struct CheckedPart {
  VisiblePart visible;
  uint64_t last_epoch = 0;  // Of its inserts.
};

// Borrows nothing, so a worker may outlive the request.
struct ErasureCheck {
  std::vector<uint32_t> omitted_indexes;  // Of the rows that fail without a scan.
  std::vector<Candidate> candidates;
  std::vector<CheckedPart> parts;
  int64_t cutoff_us = kNoCutoff;
  uint64_t epoch = 0;
  uint64_t confirmed_commit_version = 0;
  bool is_recovered = false;  // No acknowledged part of an earlier epoch remains to be inserted.
};

// Order versions come from the writers' clocks, which may be wrong. Commit versions need no clock,
// but a reinsertion may give an earlier event a higher one. So they count only for an event that
// has committed in the erasure's own epoch, and not in the present confirmation.
bool IsLaterEvent(const ErasureCheck& check, const Candidate& candidate, const CheckedPart& part,
                  RowStamp event) {
  if (int64_t(event.order_version) >= candidate.min_order_version) return true;
  if (candidate.commit_version == 0 || event.commit_version < candidate.commit_version)
    return false;
  const uint64_t epoch = GetEpoch(candidate.commit_version);
  if (epoch < check.epoch && check.is_recovered) return GetEpoch(event.commit_version) == epoch;
  return epoch < check.epoch ? part.last_epoch == epoch
                             : event.commit_version <= check.confirmed_commit_version;
}

bool MayBeLost(const Manifest& manifest, const RowBatch& batch, RowView row) {
  const std::vector<ManifestEntry>& losses = manifest.GetLosses();
  const uint64_t commit_version = batch.FindCommitVersion(row).value_or(0);
  return std::ranges::any_of(losses, [&](const ManifestEntry& loss) {
    return loss.visible_range.Contains(row.GetHash()) && HasErasureRows(loss.part) &&
           commit_version <= GetMaxLostErasureVersion(losses, loss);
  });
}

bool MayCoverEntry(const Candidate& candidate, const ManifestEntry& entry) {
  const RowView row(candidate.row.data());
  const std::optional<Erasure> erasure = ParseErasureRow(row);
  return erasure && entry.visible_range.Contains(row.GetHash()) &&
         entry.part.time_range.Overlaps(erasure->time_range);
}

// Pins the parts that have an event which was inserted after version.
Status PinLaterParts(const ShardState& state, LogIndex version, ErasureCheck& check) {
  if (check.candidates.empty() || version >= state.GetManifest().GetHeadVersion())
    return OkStatus();
  for (const auto& [id, part] : state.GetIndex().GetParts()) {
    if (part.entry.insert_versions.last <= version ||
        part.entry.part.time_range.first > kLastEventTime) {
      continue;
    }
    const auto may_cover = [&part](const Candidate& candidate) {
      return MayCoverEntry(candidate, part.entry);
    };
    if (part.stored) {
      check.parts.push_back(
          {part.Pin(state.GetErasureIndex().GetSet()), GetEpoch(part.entry.insert_versions.last)});
    } else if (std::ranges::any_of(check.candidates, may_cover)) {
      return MakeError(StatusCode::kUnavailable,
                       "part {}, whose events the erasures may cover, is missing", id);
    }
  }
  return OkStatus();
}

StatusOr<ErasureCheck> PrepareCheck(const ShardState& state, const RowBatch& batch) {
  const bool is_from_backup = batch.erasure_evidence == proto::ERASURE_EVIDENCE_CERTAIN;
  // The others may themselves be the rows of a pending part.
  if (is_from_backup) {
    RETURN_IF_ERROR(CheckNoPendingPart(state.GetManifest(), state.GetHashRange(), {}));
  }
  ErasureCheck check{.cutoff_us = state.GetCutoff(),
                     .epoch = GetEpoch(state.GetVersion()),
                     .confirmed_commit_version = state.GetManifest().GetConfirmedCommitVersion()};
  check.is_recovered = !state.IsRestoring() && state.GetManifest().GetPendingParts().empty();
  for (uint32_t index = 0; index < batch.GetRows().size(); ++index) {
    const RowView row = batch.GetRows()[index];
    const uint64_t order_version = batch.FindOrderVersion(row).value_or(0);
    if (is_from_backup) {
      check.candidates.push_back({index, std::string(row.GetBytes())});
    } else if (batch.erasure_evidence == proto::ERASURE_EVIDENCE_DECIDED &&
               !MayBeLost(state.GetManifest(), batch, row)) {
      check.omitted_indexes.push_back(index);
    } else if (IsLowerOrder(kFirstClockOrder, order_version)) {
      // Release 4.0 has given a mirrored or restored erasure no order version to compare.
      check.candidates.push_back({index, std::string(row.GetBytes()), int64_t(order_version)});
      // A salvage may have inserted the earlier events again without it.
      if (!MayBeLost(state.GetManifest(), batch, row)) {
        check.candidates.back().commit_version = batch.FindCommitVersion(row).value_or(0);
      }
    }
  }
  RETURN_IF_ERROR(PinLaterParts(state, batch.erasure_check_version.value_or(0), check));
  return check;
}

Status MakeReadError(const Status& cause) {
  return MakeError(StatusCode::kUnavailable, "cannot read a part: {}", cause);
}

StatusOr<bool> ScanForCoveredEvent(RowView erasure_row, const VisiblePart& part, int64_t cutoff_us,
                                   ReadMode mode, absl::FunctionRef<bool(RowStamp)> is_selected) {
  const std::optional<Erasure> erasure = ParseErasureRow(erasure_row);
  if (!erasure || !part.visible_range.Contains(erasure_row.GetHash())) return false;
  const ShipmentScan scan{erasure->shipment_id, erasure_row.GetHash(),
                          erasure->time_range.Intersect({cutoff_us, kLastEventTime})};
  if (!scan.time_range.Overlaps(part.part->GetInfo().time_range)) return false;
  bool covers_event = false;
  RETURN_IF_ERROR(part.ScanShipment(scan, mode, [&](const StampedRow& event) {
    covers_event |= is_selected(event.stamp) && CoversEvent(*erasure, event);
    return !covers_event;
  }));
  return covers_event;
}

StatusOr<std::vector<uint32_t>> FindOmittedRows(const ErasureCheck& check, ReadMode mode,
                                                std::pair<PartId, Status>& read_error) {
  std::vector<uint32_t> row_indexes = check.omitted_indexes;
  for (const Candidate& candidate : check.candidates) {
    for (const CheckedPart& part : check.parts) {
      const StatusOr<bool> covers_event = ScanForCoveredEvent(
          RowView(candidate.row.data()), part.visible, check.cutoff_us, mode,
          [&](RowStamp stamp) { return IsLaterEvent(check, candidate, part, stamp); });
      if (!covers_event.ok()) {
        read_error = {part.visible.part->GetInfo().id, covers_event.status()};
        return MakeReadError(covers_event.status());
      }
      if (!*covers_event) continue;
      row_indexes.push_back(candidate.row_index);
      break;
    }
  }
  return row_indexes;
}

void FinishCheck(std::span<const uint32_t> row_indexes, LogIndex version, RowBatch& batch) {
  for (const uint32_t index : row_indexes) {
    if (batch.erasure_evidence != proto::ERASURE_EVIDENCE_UNDECIDED) break;
    LogWarning("omitting an undecided erasure that covers a later event",
               {{"shipment_id", batch.GetRows()[index].GetShipmentId()}});
  }
  batch.RemoveRows(row_indexes);
  batch.omitted_erasure_count += row_indexes.size();
  batch.erasure_check_version = std::max(batch.erasure_check_version.value_or(0), version);
}

}  // namespace

bool CoversEvent(const Erasure& erasure, RowView event) {
  if (IsErasureRow(event) || !erasure.time_range.Contains(event.GetTime()) ||
      event.GetShipmentId() != erasure.shipment_id) {
    return false;
  }
  return erasure.kind == Erasure::Kind::kErase || event.ComputeTieBreaker() == erasure.event_digest;
}

StatusOr<bool> CoversStoredEvent(RowView erasure_row, std::span<const VisiblePart> parts,
                                 int64_t cutoff_us, ReadMode mode) {
  for (const VisiblePart& part : parts) {
    const StatusOr<bool> covers_event =
        ScanForCoveredEvent(erasure_row, part, cutoff_us, mode, [](RowStamp) { return true; });
    if (!covers_event.ok()) return MakeReadError(covers_event.status());
    if (*covers_event) return true;
  }
  return false;
}

Task<Status> DropCoveringErasures(NodeContext& context, const ShardState& state, RowBatch& batch,
                                  std::function<void(PartId, const Status&)> on_read_error) {
  const LogIndex version = state.GetVersion();
  CO_ASSIGN_OR_RETURN(ErasureCheck check, PrepareCheck(state, batch));
  auto find_rows = [check = std::move(check)] {
    std::pair<PartId, Status> read_error;
    auto row_indexes = FindOmittedRows(check, ReadMode::kBlocking, read_error);
    return std::pair(std::move(row_indexes), std::move(read_error));
  };
  auto [result, read_error] =
      co_await RunOnWorker(context.runtime.workers, Lane::kDuplicateCheck, std::move(find_rows));
  if (!result.ok()) on_read_error(read_error.first, read_error.second);
  CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> row_indexes, std::move(result));
  FinishCheck(row_indexes, version, batch);
  co_return OkStatus();
}

bool TryDropCoveringErasures(const ShardState& state, RowBatch& batch) {
  const StatusOr<ErasureCheck> check = PrepareCheck(state, batch);
  if (!check.ok()) return false;
  std::pair<PartId, Status> read_error;
  const auto row_indexes = FindOmittedRows(*check, ReadMode::kCachedOnly, read_error);
  if (row_indexes.ok()) FinishCheck(*row_indexes, state.GetVersion(), batch);
  return row_indexes.ok();
}

bool HasErasureConflict(const RowBatch& left, const RowBatch& right) {
  return left.CoversRowOf(right) || right.CoversRowOf(left);
}

// Any other erasure may follow its events, so that a stream of them cannot starve it.
bool MustAwaitCommit(const RowBatch& batch, const RowBatch& batch_in_flight) {
  return batch.erasure_check_version ? HasErasureConflict(batch, batch_in_flight)
                                     : batch_in_flight.CoversRowOf(batch);
}

}  // namespace waybill
