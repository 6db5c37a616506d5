#include "repair/loss_salvage.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "manifest/accepted_loss.h"
#include "replica/state/shard_state.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 100ms;
// For the next copy to reach the quarantine.
constexpr Duration kMoveTimeout = 30s;

// The copies that may have lost rows, and that are not on their way to the quarantine yet. One may
// stay for long, if another shard shares it.
std::vector<PartInfo> ListRetainedCopies(NodeContext& context, const LostParts& lost_parts) {
  std::vector<PartInfo> parts;
  const auto add_part = [&](const ManifestEntry& entry) {
    if (MayHoldLostRows(lost_parts.losses, entry)) parts.push_back(entry.part);
  };
  for (const ShardState* state : context.shard_states) {
    for (const auto& [id, part] : state->GetUnlistedParts()) {
      if (state->IsRetired() || part.state == UnlistedPart::State::kRetired) add_part(part.entry);
    }
    if (!state->IsRetired()) continue;
    for (const auto& [id, part] : state->GetIndex().GetParts()) add_part(part.entry);
  }
  return parts;
}

Task<Status> WaitForQuarantineMoves(NodeContext& context,
                                    const std::function<void()>& on_progress) {
  size_t min_count = SIZE_MAX;
  for (TimePoint deadline;; co_await SleepFor(context.runtime.clock, kPollInterval)) {
    const size_t unscheduled_count =
        context.transfers->CountPreservedPartialFiles() + size_t{context.has_unassigned_parts};
    if (unscheduled_count == 0 &&
        co_await context.store.WaitForQuarantineMoves(context.GetTime() + kPollInterval)) {
      co_return OkStatus();
    }
    const size_t count = unscheduled_count + context.store.GetPendingQuarantineMoveCount();
    if (count < min_count) {
      min_count = count;
      deadline = context.GetTime() + kMoveTimeout;
      on_progress();
    }
    if (context.GetTime() >= deadline) {
      co_return MakeError(StatusCode::kUnavailable, "{} parts have not reached the quarantine",
                          count);
    }
  }
}

bool OverlapsLoss(const LostParts& lost_parts, HashRange hash_range, TimeRange time_range) {
  return std::ranges::any_of(lost_parts.losses, [&](const ManifestEntry& loss) {
    return loss.visible_range.Overlaps(hash_range) && loss.part.time_range.Overlaps(time_range);
  });
}

// A merge input, a segment or a part that a crash left unexplained can have lost rows too.
Task<bool> MayHaveLostRows(NodeContext& context, QuarantineEntry entry,
                           const LostParts& lost_parts) {
  if (entry.record.cause.reason == QuarantineReason::kUncommitted) co_return false;
  const StatusOr<PartDescription> description =
      co_await RunOnWorker(context.runtime.workers, Lane::kBackground,
                           [&file_system = context.runtime.file_system, path = entry.path] {
                             return Part::DescribeFile(file_system, path);
                           });
  if (!description.ok()) co_return entry.record.cause.reason != QuarantineReason::kForeign;
  co_return description->cluster_id == context.topology->GetClusterId() &&
      OverlapsLoss(lost_parts, description->info.hash_range, description->info.time_range);
}

// Whether the entry's rows had committed. Any other may have rows of a failed write in the ranges
// of a loss, and those do not make up for lost ones.
bool IsConfirmedCopy(const QuarantineEntry& entry, const LostParts& lost_parts) {
  const std::string& detail = entry.record.cause.detail;
  return lost_parts.ids.contains(entry.record.part_id) || detail == kLostRowsDetail ||
         detail == kMissingRowsDetail;
}

Task<bool> WasDeletedWhileRead(NodeContext& context, std::string entry_id,
                               const StatusOr<RestoreCounts>& counts) {
  if (counts.ok() && counts->io_error.ok() && counts->unreadable_count == 0) co_return false;
  co_return absl::IsNotFound(
      (co_await context.store.FindQuarantineEntry(std::move(entry_id))).status());
}

// An entry that fails later returns no counts, so they are taken from each write.
Task<WriteResult> AddToTotals(Task<WriteResult> write, bool is_confirmed, RestoreCounts& totals,
                              const std::function<void()>& on_progress) {
  WriteResult result = co_await write;
  totals.inserted_count += result.inserted_count;
  if (!is_confirmed) totals.unconfirmed_count += result.inserted_count;
  totals.duplicate_count += result.duplicate_count;
  on_progress();
  co_return result;
}

}  // namespace

Task<Status> SalvageLostRows(NodeContext& context, LostParts lost_parts, RestoreOptions options,
                             RowWriter write_rows, proto::SalvageResponse& progress) {
  RestoreCounts totals;
  const std::function<void()> report_totals =
      [&totals, on_progress = std::exchange(options.on_progress, nullptr)] { on_progress(totals); };
  bool is_confirmed = true;  // Of the current copy.
  options.has_committed = true;
  const RowWriter count_and_write_rows = [&](ReinsertedRows rows) {
    return AddToTotals(write_rows(std::move(rows)), is_confirmed, totals, report_totals);
  };
  const auto is_lost_row = [&lost_parts](RowView row) {
    return OverlapsLoss(lost_parts, {row.GetHash(), row.GetHash()}, {row.GetTime(), row.GetTime()});
  };
  Status error;
  const auto add_error = [&error](const Status& status) {
    if (error.ok() || (IsRetryable(status) && !IsRetryable(error))) error = status;
  };
  const auto add_result = [&](PartId id, const std::string& name,
                              const StatusOr<RestoreCounts>& counts) {
    add_error(AddContext(counts.ok() ? counts->io_error : counts.status(), name));
    if (!counts.ok() || !lost_parts.ids.contains(id)) return;
    proto::SalvagedCopy& copy = *progress.add_copies();
    ToProto(id, copy.mutable_id());
    copy.set_row_count(counts->inserted_count + counts->duplicate_count);
  };

  // An unassigned part may become a retained copy, and that may move to the quarantine.
  if (context.has_unassigned_parts)
    add_error(co_await WaitForQuarantineMoves(context, report_totals));
  for (const PartInfo& part : ListRetainedCopies(context, lost_parts)) {
    const auto stored = context.store.FindPart(part);
    if (!stored.ok()) continue;
    options.is_selected = nullptr;
    if (!lost_parts.ids.contains(part.id)) options.is_selected = is_lost_row;
    PartCopy copy{(*stored)->path, std::string((*stored)->part->GetMemoryBytes())};
    const StatusOr<RestoreCounts> counts =
        co_await RestorePartCopy(context.runtime, std::move(copy), options, count_and_write_rows);
    if (context.store.HasPart(part.id))
      add_result(part.id, fmt::format("part {}", part.id), counts);
  }

  add_error(co_await WaitForQuarantineMoves(context, report_totals));
  std::set<std::string> listed_ids;
  // A purge of erased rows deletes an entry once it has written the other rows to a new one.
  for (bool needs_listing = true; std::exchange(needs_listing, false);) {
    CO_ASSIGN_OR_RETURN(std::vector<QuarantineEntry> entries,
                        co_await context.store.ListQuarantineEntries());
    std::erase_if(
        entries, [&](const QuarantineEntry& entry) { return !listed_ids.insert(entry.id).second; });
    std::ranges::stable_partition(
        entries, [&](const QuarantineEntry& entry) { return IsConfirmedCopy(entry, lost_parts); });
    for (const QuarantineEntry& entry : entries) {
      report_totals();
      options.has_committed = is_confirmed = IsConfirmedCopy(entry, lost_parts);
      // Such as a segment record with a damaged footer, whose header had this cluster's id.
      options.allows_unknown_origin =
          is_confirmed && entry.record.cause.reason == QuarantineReason::kCorrupt;
      options.is_selected = nullptr;
      if (!lost_parts.ids.contains(entry.record.part_id)) {
        if (!co_await MayHaveLostRows(context, entry, lost_parts)) continue;
        options.is_selected = is_lost_row;
      }
      const StatusOr<RestoreCounts> counts =
          co_await RestoreQuarantineEntry(context.runtime, entry, options, count_and_write_rows);
      if (co_await WasDeletedWhileRead(context, entry.id, counts)) {
        needs_listing = true;
      } else {
        add_result(entry.record.part_id, "entry " + entry.id, counts);
      }
    }
  }
  co_return error;
}

}  // namespace waybill
