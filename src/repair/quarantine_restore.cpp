#include "repair/quarantine_restore.h"

#include "event/expiry.h"
#include "part/part_salvager.h"

namespace waybill {
namespace {

// A batch covers a narrow hash range, so one shard commits all of it beside its live writes.
constexpr size_t kBatchBytes = 256 * kKiB;
constexpr Duration kRetryDelay = 100ms;

Status CheckOrigin(const QuarantineEntry& entry, const std::optional<PartDescription>& description,
                   ClusterId cluster_id) {
  if (description && description->cluster_id != cluster_id) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "entry {} belongs to cluster {:016x}, not {:016x}; restoring it needs "
                     "--allow-foreign",
                     entry.id, description->cluster_id, cluster_id);
  }
  // A shard id proves that one of this cluster's replicas owned the part.
  if (description || entry.record.cause.shard_id != 0) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "entry {} has no intact footer, so its cluster is unknown; restoring it needs "
                   "--allow-foreign",
                   entry.id);
}

std::string SelectRows(std::string_view rows, HashRange hash_range) {
  std::string selected_rows;
  for (const RowView row : SplitRows(rows)) {
    if (hash_range.Contains(row.GetHash())) selected_rows += row.GetBytes();
  }
  return selected_rows;
}

}  // namespace

Task<Status> WriteRowsWithRetries(Clock& clock, std::string rows, const RestoreOptions& options,
                                  const RowWriter& write_rows, RestoreCounts& counts) {
  const TimePoint deadline = clock.GetTime() + options.retry_timeout;
  while (true) {
    counts.expired_count += RemoveExpiredRows(rows, options.get_cutoff());
    if (rows.empty()) co_return OkStatus();
    const WriteResult result = co_await write_rows(rows);
    counts.inserted_count += result.inserted_count;
    counts.duplicate_count += result.duplicate_count;
    counts.token_index = std::max(counts.token_index, result.token_index);
    if (!IsRetryable(result.error) || clock.GetTime() >= deadline) co_return result.error;
    const std::vector<RowView> sent_rows = SplitRows(rows);
    std::string unsaved_rows;
    for (const uint32_t index : result.unsaved_indexes) unsaved_rows += sent_rows[index].GetBytes();
    rows = std::move(unsaved_rows);
    co_await SleepFor(clock, kRetryDelay);
  }
}

Task<StatusOr<RestoreCounts>> RestoreQuarantineEntry(Runtime& runtime, QuarantineEntry entry,
                                                     RestoreOptions options, RowWriter write_rows) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<PartSalvager> salvager,
                      co_await RunOnWorker(runtime.workers, Lane::kBackground,
                                           [&file_system = runtime.file_system, path = entry.path] {
                                             return PartSalvager::Open(file_system, path);
                                           }));
  RestoreCounts counts{.description = salvager->GetDescription()};
  if (counts.description && !counts.description->info.hash_range.Overlaps(options.hash_range)) {
    co_return counts;
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(std::string rows,
                        co_await RunOnWorker(runtime.workers, Lane::kBackground, [salvager] {
                          return salvager->ReadRows(kBatchBytes);
                        }));
    if (rows.empty()) break;
    if (!options.allows_foreign) {
      if (!counts.description && entry.record.cause.shard_id == 0) {
        CO_RETURN_IF_ERROR(salvager->GetIoError());
      }
      CO_RETURN_IF_ERROR(CheckOrigin(entry, counts.description, options.cluster_id));
    }
    rows = SelectRows(rows, options.hash_range);
    if (rows.empty()) continue;
    CO_RETURN_IF_ERROR(
        co_await WriteRowsWithRetries(runtime.clock, std::move(rows), options, write_rows, counts));
    if (options.on_progress) options.on_progress(counts);
  }
  counts.unreadable_count = salvager->GetUnreadableRowCount();
  counts.io_error = salvager->GetIoError();
  co_return counts;
}

}  // namespace waybill
