#include "repair/quarantine_restore.h"

#include <algorithm>

#include "part/part_salvager.h"
#include "part/row_order.h"
#include "repair/forked_ties.h"
#include "storage/decided_entries.h"
#include "storage/quarantine_contents.h"

namespace waybill {
namespace {

// A batch covers a narrow hash range, so one shard commits all of it beside its live writes.
constexpr size_t kBatchBytes = 256 * kKiB;
// The writer scans the shipment of each within the timeout of one request.
constexpr size_t kUnprovenErasuresPerBatch = 64;
constexpr Duration kRetryDelay = 100ms;

// origin is the cluster in the part's footer or record header.
Status CheckOrigin(const QuarantineEntry& entry, std::optional<ClusterId> origin,
                   ClusterId cluster_id) {
  if (origin && *origin != cluster_id) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "entry {} belongs to cluster {:016x}, not {:016x}; restoring it needs "
                     "--allow-foreign",
                     entry.id, *origin, cluster_id);
  }
  // A shard id proves that one of this cluster's replicas owned the part.
  if (origin || entry.record.cause.shard_id != 0) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "entry {} has no intact footer, so its cluster is unknown; restoring it needs "
                   "--allow-foreign",
                   entry.id);
}

StatusOr<ReinsertedRows> ReadRows(PartSalvager& salvager) {
  ReinsertedRows rows;
  ASSIGN_OR_RETURN(rows.bytes, salvager.ReadRows(kBatchBytes));
  for (const RowStamp stamp : salvager.GetStamps()) {
    rows.order_versions.push_back(stamp.order_version);
    rows.commit_versions.push_back(stamp.commit_version);
  }
  return rows;
}

RowOrigin GetRowOrigin(const QuarantineEntry& entry, std::optional<ClusterId> origin,
                       ClusterId cluster_id) {
  const bool is_foreign = origin ? *origin != cluster_id : entry.is_imported;
  return is_foreign ? RowOrigin::kOtherCluster : RowOrigin::kThisCluster;
}

// Merges read only committed parts, and so do the backups from which an operator copies one.
bool HasCommitted(const QuarantineEntry& entry, PartId id, const RestoreOptions& options) {
  return options.has_committed || entry.is_imported || id.GetOrigin() == PartOrigin::kMerge;
}

// A further event does no harm, but a further erasure destroys acknowledged ones. Returns nothing
// for those that must never be stored: another cluster's, and those of a failed commit.
std::optional<proto::ErasureEvidence> GetErasureEvidence(const QuarantineEntry& entry, PartId id,
                                                         RowOrigin origin,
                                                         const RestoreOptions& options) {
  if (origin == RowOrigin::kOtherCluster) return std::nullopt;
  if (HasCommitted(entry, id, options)) return proto::ERASURE_EVIDENCE_CERTAIN;
  if (entry.record.cause.reason == QuarantineReason::kUncommitted) return std::nullopt;
  return IsDecidedEntry(entry) ? proto::ERASURE_EVIDENCE_DECIDED
                               : proto::ERASURE_EVIDENCE_UNDECIDED;
}

// The highest order version of the events that have been read with one hash.
struct LatestEvent {
  uint64_t hash = 0;
  std::optional<uint64_t> order_version;
};

// An erasure commits with the events of its own part, so those are no proof of its failure. They
// precede it in row order, but may be in an earlier batch.
void RaiseAboveOwnEvents(ReinsertedRows& rows, LatestEvent& latest) {
  auto next_version = rows.order_versions.begin();
  for (const RowView row : SplitRows(rows.bytes)) {
    uint64_t& version = *next_version++;
    if (row.GetHash() != latest.hash) latest = {row.GetHash()};
    if (IsErasureRow(row)) {
      // The lowest versions mean that the erasure has no stamp.
      if (latest.order_version && IsLowerOrder(kFirstClockOrder, version) &&
          !IsLowerOrder(*latest.order_version, version)) {
        version = *latest.order_version + 1;
      }
    } else if (!latest.order_version || IsLowerOrder(*latest.order_version, version)) {
      latest.order_version = version;
    }
  }
}

// Moves the erasures of rows to the shards' writers, which decide on each.
Task<Status> WriteUnprovenErasures(Clock& clock, ReinsertedRows& rows, PartId id,
                                   proto::ErasureEvidence evidence, const RestoreOptions& options,
                                   const RowWriter& write_rows, RestoreCounts& counts) {
  std::vector<ReinsertedRows> batches;
  const std::vector<uint64_t> order_versions = rows.order_versions;
  const std::vector<uint64_t> commit_versions = rows.commit_versions;
  rows.KeepRows([&](size_t index, RowView row) {
    if (!IsErasureRow(row)) return true;
    if (batches.empty() || batches.back().GetRowCount() == kUnprovenErasuresPerBatch) {
      batches.push_back({.erasure_evidence = evidence, .part_id = id});
    }
    batches.back().AddRow(row, order_versions[index]);
    batches.back().commit_versions.push_back(commit_versions[index]);
    return false;
  });
  for (ReinsertedRows& batch : batches) {
    CO_RETURN_IF_ERROR(
        co_await WriteRowsWithRetries(clock, std::move(batch), options, write_rows, counts));
    if (options.on_progress) options.on_progress(counts);
  }
  co_return OkStatus();
}

// Collects the order changes for rows of entry that were stored already.
Task<Status> CompareOrder(const QuarantineEntry& entry, PartId id, RowOrigin origin,
                          ReinsertedRows rows, const RestoreOptions& options) {
  Status status;
  if (origin == RowOrigin::kOtherCluster || HasCommitted(entry, id, options)) {
    status = co_await options.order->CompareRows(origin, std::move(rows));
  } else if (entry.record.cause.reason != QuarantineReason::kUncommitted) {
    status = co_await options.order->CompareUndecidedRows(id, std::move(rows));
  }
  // CommitChanges repeats a request for the finalize, after the other rows have been inserted.
  co_return absl::IsFailedPrecondition(status) ? OkStatus() : status;
}

// Adds to counts. origin is the cluster in the header of the part's segment record, if it has one.
Task<Status> RestorePart(Runtime& runtime, const QuarantineEntry& entry,
                         std::shared_ptr<PartSalvager> salvager, std::optional<ClusterId> origin,
                         const RestoreOptions& options, const RowWriter& write_rows,
                         RestoreCounts& counts) {
  const std::optional<PartDescription> description = salvager->GetDescription();
  if (description) {
    if (!description->info.hash_range.Overlaps(options.hash_range)) co_return OkStatus();
    origin = description->cluster_id;
  }
  const PartId id = description ? description->info.id : entry.record.part_id;
  const RowOrigin row_origin = GetRowOrigin(entry, origin, options.cluster_id);
  const auto evidence = GetErasureEvidence(entry, id, row_origin, options);
  const bool is_unproven = evidence && *evidence != proto::ERASURE_EVIDENCE_CERTAIN;
  LatestEvent latest_event;
  std::shared_ptr<const ErasureSet> erasures;  // Of another cluster.
  while (true) {
    CO_ASSIGN_OR_RETURN(ReinsertedRows rows,
                        co_await RunOnWorker(runtime.workers, Lane::kBackground,
                                             [salvager] { return ReadRows(*salvager); }));
    if (rows.bytes.empty()) break;
    rows.part_id = id;
    if (is_unproven) RaiseAboveOwnEvents(rows, latest_event);
    if (options.is_selected) {
      rows.KeepRows([&](size_t, RowView row) { return options.is_selected(row); });
      if (rows.bytes.empty()) continue;
    }
    if (!options.allows_foreign && (origin || !options.allows_unknown_origin)) {
      if (!origin && entry.record.cause.shard_id == 0) CO_RETURN_IF_ERROR(salvager->GetIoError());
      CO_RETURN_IF_ERROR(CheckOrigin(entry, origin, options.cluster_id));
    }
    rows.KeepRows([&](size_t, RowView row) { return options.hash_range.Contains(row.GetHash()); });
    if (!evidence) {
      counts.omitted_erasure_count +=
          rows.KeepRows([](size_t, RowView row) { return !IsErasureRow(row); });
    } else if (is_unproven) {
      CO_RETURN_IF_ERROR(co_await WriteUnprovenErasures(runtime.clock, rows, id, *evidence, options,
                                                        write_rows, counts));
    }
    if (options.foreign_erasures && origin && row_origin == RowOrigin::kOtherCluster) {
      if (erasures == nullptr) {
        CO_ASSIGN_OR_RETURN(erasures, co_await options.foreign_erasures->LoadErasures(*origin));
      }
      counts.erased_count +=
          rows.KeepRows([&](size_t, RowView row) { return !erasures->CoversRow(row); });
    }
    if (rows.bytes.empty()) continue;
    if (options.order) {
      // The parts that this node has quarantined are from the current history.
      const TieSource source{row_origin,
                             entry.is_imported ? options.tie_order : proto::TIE_ORDER_STORED_FIRST};
      CO_RETURN_IF_ERROR(co_await ImportBesideTies(*options.order, source, rows));
    }
    const uint64_t old_duplicate_count = counts.duplicate_count;
    CO_RETURN_IF_ERROR(
        co_await WriteRowsWithRetries(runtime.clock, rows, options, write_rows, counts));
    if (options.order && counts.duplicate_count > old_duplicate_count) {
      CO_RETURN_IF_ERROR(co_await CompareOrder(entry, id, row_origin, std::move(rows), options));
    }
    if (options.on_progress) options.on_progress(counts);
  }
  counts.unreadable_count += salvager->GetUnreadableRowCount();
  counts.is_unreadable_count_exact &= description.has_value();
  counts.io_error.Update(salvager->GetIoError());
  co_return OkStatus();
}

}  // namespace

Task<Status> InsertRows(Clock& clock, ReinsertedRows rows, RowWriter write_rows) {
  RestoreCounts counts;
  co_return co_await WriteRowsWithRetries(clock, std::move(rows), {}, write_rows, counts);
}

Task<Status> WriteRowsWithRetries(Clock& clock, ReinsertedRows rows, const RestoreOptions& options,
                                  const RowWriter& write_rows, RestoreCounts& counts) {
  const TimePoint deadline = clock.GetTime() + options.retry_timeout;
  for (bool may_be_stored = false;;) {
    counts.expired_count += rows.KeepRows([cutoff_us = options.get_cutoff()](size_t, RowView row) {
      return row.GetTime() >= cutoff_us;
    });
    if (rows.bytes.empty()) co_return OkStatus();
    const WriteResult result = co_await write_rows(rows);
    counts.inserted_count += result.inserted_count;
    // A receipt may count an omitted erasure as inserted.
    const uint64_t omitted_count = std::min(result.omitted_erasure_count, result.duplicate_count);
    const uint64_t duplicate_count = result.duplicate_count - omitted_count;
    counts.omitted_erasure_count += omitted_count;
    counts.duplicate_count += duplicate_count;
    counts.uncertain_count +=
        may_be_stored ? duplicate_count : std::min(duplicate_count, result.uncertain_count);
    may_be_stored |= !result.was_refused;
    if (result.token_index > counts.token_index) {
      counts.token_index = result.token_index;
      counts.token_history_id = result.token_history_id;
    }
    if (!IsRetryable(result.error) || clock.GetTime() >= deadline) co_return result.error;
    rows.KeepRows([&](size_t index, RowView) {
      return std::ranges::binary_search(result.unsaved_indexes, index);
    });
    co_await SleepFor(clock, kRetryDelay);
  }
}

Task<StatusOr<RestoreCounts>> RestoreQuarantineEntry(Runtime& runtime, QuarantineEntry entry,
                                                     RestoreOptions options, RowWriter write_rows) {
  CO_ASSIGN_OR_RETURN(QuarantinedSegment segment,
                      co_await RunOnWorker(runtime.workers, Lane::kBackground,
                                           [&file_system = runtime.file_system, entry] {
                                             return ReadQuarantinedSegment(file_system, entry);
                                           }));
  RestoreCounts counts{.io_error = segment.read_error};
  for (QuarantinedRecord& record : segment.records) {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<PartSalvager> salvager,
                        co_await RunOnWorker(runtime.workers, Lane::kBackground,
                                             [payload = std::move(record.payload)] {
                                               return PartSalvager::OpenFromMemory(payload);
                                             }));
    const RestoreCounts earlier_counts = counts;
    CO_RETURN_IF_ERROR(co_await RestorePart(runtime, entry, salvager, record.cluster_id, options,
                                            write_rows, counts));
    if (record.part_id == PartId{} && salvager->GetReadRowCount() == 0) counts = earlier_counts;
  }
  if (segment.is_segment) co_return counts;

  CO_ASSIGN_OR_RETURN(const std::shared_ptr<PartSalvager> salvager,
                      co_await RunOnWorker(runtime.workers, Lane::kBackground,
                                           [&file_system = runtime.file_system, path = entry.path] {
                                             return PartSalvager::Open(file_system, path);
                                           }));
  counts.description = salvager->GetDescription();
  CO_RETURN_IF_ERROR(
      co_await RestorePart(runtime, entry, salvager, std::nullopt, options, write_rows, counts));
  // Nothing suggests that such a file has ever been a part.
  counts.is_unreadable_count_exact |= entry.record.part_id == PartId{} &&
                                      salvager->GetReadRowCount() + counts.unreadable_count == 0;
  co_return counts;
}

Task<StatusOr<RestoreCounts>> RestorePartCopy(Runtime& runtime, PartCopy copy,
                                              RestoreOptions options, RowWriter write_rows) {
  const QuarantineEntry entry{.id = copy.path};
  auto open_copy = [&file_system = runtime.file_system, copy = std::move(copy)] {
    return copy.path.empty() ? PartSalvager::OpenFromMemory(copy.bytes)
                             : PartSalvager::Open(file_system, copy.path);
  };
  CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<PartSalvager> salvager,
      co_await RunOnWorker(runtime.workers, Lane::kBackground, std::move(open_copy)));
  RestoreCounts counts{.description = salvager->GetDescription()};
  CO_RETURN_IF_ERROR(co_await RestorePart(runtime, entry, salvager, options.cluster_id, options,
                                          write_rows, counts));
  co_return counts;
}

}  // namespace waybill
