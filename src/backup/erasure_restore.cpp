#include "backup/erasure_restore.h"

#include <algorithm>

#include "backup/recorded_erasures.h"
#include "common/log.h"
#include "event/timestamp.h"
#include "part/row_order.h"
#include "repair/quarantine_restore.h"
#include "replica/write/conditional_erasures.h"

namespace waybill {
namespace {

// Their parts are selected in one step of the event loop.
constexpr size_t kErasuresPerBatch = 256;
constexpr size_t kMaxLoggedErasureCount = 1000;

struct Candidate {
  std::string row;
  TimeRange time_range;  // Of the erasure, without the expired times.
  std::vector<VisiblePart> parts;
};

// Returns the candidates that cover no event of their parts. Blocks.
StatusOr<ReinsertedRows> SelectHarmlessErasures(const std::vector<Candidate>& candidates) {
  ReinsertedRows rows;
  for (const Candidate& candidate : candidates) {
    const RowView row(candidate.row.data());
    ASSIGN_OR_RETURN(
        const bool covers_event,
        CoversStoredEvent(row, candidate.parts, candidate.time_range.first, ReadMode::kBlocking));
    if (!covers_event) rows.AddRow(row, kFirstClockOrder);
  }
  return rows;
}

struct CheckedErasures {
  ReinsertedRows harmless_rows;
  LogIndex version = 0;  // Of the manifest whose events they do not cover.
};

Task<StatusOr<CheckedErasures>> CheckErasures(const BackupTaskContext& context,
                                              HashRange hash_range, std::span<const RowView> rows) {
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await context.replicas.WaitUntilFresh(hash_range, options));
  CheckedErasures checked;
  CO_ASSIGN_OR_RETURN(checked.version, context.replicas.GetManifestVersion(hash_range));
  std::vector<Candidate> candidates;
  for (const RowView row : rows) {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    if (!erasure) continue;
    Candidate& candidate =
        candidates.emplace_back(std::string(row.GetBytes()), erasure->time_range);
    ShipmentLocation location;
    CO_ASSIGN_OR_RETURN(candidate.parts,
                        context.replicas.SelectShipmentParts(row.GetHash(), candidate.time_range,
                                                             /*recent_rows=*/nullptr, location));
  }
  auto select = [candidates = std::move(candidates)] { return SelectHarmlessErasures(candidates); };
  CO_ASSIGN_OR_RETURN(
      checked.harmless_rows,
      co_await RunOnWorker(context.node.runtime.workers, Lane::kBackground, std::move(select)));
  co_return checked;
}

// This replica checks the stored events, and the writer those that commit later. Returns how many
// of rows this replica has omitted.
Task<StatusOr<size_t>> StoreErasures(const BackupTaskContext& context, WriteRouter& router,
                                     HashRange hash_range, std::span<const RowView> rows) {
  CO_ASSIGN_OR_RETURN(CheckedErasures checked, co_await CheckErasures(context, hash_range, rows));
  const size_t omitted_count = rows.size() - checked.harmless_rows.GetRowCount();
  router.SetErasureCheckVersion(checked.version);
  const RowWriter write_rows = [&router](ReinsertedRows batch) {
    return router.WriteRows(std::move(batch.bytes), std::move(batch.order_versions));
  };
  CO_RETURN_IF_ERROR(co_await InsertRows(context.node.runtime.clock,
                                         std::move(checked.harmless_rows), write_rows));
  co_return omitted_count;
}

Status CheckErasureFeature(const BackupTaskContext& context) {
  if (context.node.topology->HasFeature(kErasureFeature)) return OkStatus();
  return absl::FailedPreconditionError(
      "the directory has erasures, which need cluster version 4; run `waybill upgrade finalize`, "
      "and repeat the restore");
}

}  // namespace

Task<Status> CheckErasureRecords(const BackupTaskContext& context,
                                 const proto::BackupDescriptor& descriptor, uint64_t min_count) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      co_await context.worker.RunJob([directory = context.directory] {
                        return ListErasureRecords(directory);
                      }));
  if (names.size() < min_count) {
    co_return MakeError(StatusCode::kFailedPrecondition,
                        "{} has {} erasure records here, and {} on another node; every node must "
                        "see the same file system or bucket at this path",
                        context.directory.GetPath(), names.size(), min_count);
  }
  if (names.empty()) co_return OkStatus();
  const bool is_owner = context.directory.GetClusterId() == context.node.topology->GetClusterId();
  CO_RETURN_IF_ERROR(
      co_await context.worker.RunJob([directory = context.directory, descriptor, is_owner] {
        return CheckNoRecordIsDisputed(directory, descriptor, is_owner);
      }));
  co_return CheckErasureFeature(context);
}

Task<Status> CheckNoEventIsCovered(const BackupTaskContext& context, HashRange hash_range,
                                   std::string rows) {
  const std::vector<RowView> all_rows = SplitRows(rows);
  size_t covering_count = 0;
  for (std::span<const RowView> rest = all_rows; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kErasuresPerBatch));
    rest = rest.subspan(batch.size());
    CO_ASSIGN_OR_RETURN(const CheckedErasures checked,
                        co_await CheckErasures(context, hash_range, batch));
    const std::vector<RowView> harmless_rows = SplitRows(checked.harmless_rows.bytes);
    for (const RowView row : batch) {
      const std::optional<Erasure> erasure = ParseErasureRow(row);
      if (!erasure || std::ranges::count(harmless_rows, row) > 0) continue;
      if (++covering_count > kMaxLoggedErasureCount) continue;
      LogWarning("a recorded erasure covers a stored event",
                 {{"type", GetErasureKindName(erasure->kind)},
                  {"shipment_id", erasure->shipment_id},
                  {"last_time", FormatTimestamp(erasure->time_range.last)}});
    }
  }
  if (covering_count == 0) co_return OkStatus();
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "{} records erasures that this cluster lacks, as after a rollback, and a "
                      "restore would omit the stored events that they cover (erasure_count={}; see "
                      "this node's log); repeat those erasures if they are meant, or else "
                      "back up to a new directory; if a clone has recorded them by mistake, append "
                      ".lost to the name of each record that has a .foreign file",
                      context.directory.GetPath(), covering_count);
}

Task<StatusOr<std::shared_ptr<const ErasureSet>>> RestoreErasures(
    const BackupTaskContext& context, const proto::BackupDescriptor& descriptor,
    HashRange hash_range, bool should_store) {
  auto list_slices = [directory = context.directory, hash_range] {
    return ListLoadSlices(directory, hash_range);
  };
  CO_ASSIGN_OR_RETURN(const std::vector<HashRange> slices,
                      co_await context.worker.RunJob(std::move(list_slices)));
  const auto builder = std::make_shared<ErasureRun::Builder>();  // One job at a time uses it.
  std::optional<WriteRouter> router;
  bool has_erasures = false;
  size_t skipped_count = 0;
  for (const HashRange slice : slices) {
    auto load = [directory = context.directory, name = context.name, descriptor, slice,
                 builder]() -> StatusOr<std::string> {
      ASSIGN_OR_RETURN(std::string rows, LoadErasures(directory, name, descriptor, slice));
      for (const RowView row : SplitRows(rows)) builder->AddRow({row});
      return rows;
    };
    CO_ASSIGN_OR_RETURN(const std::string slice_rows,
                        co_await context.worker.RunJob(std::move(load)));
    if (slice_rows.empty()) continue;
    has_erasures = true;
    CO_RETURN_IF_ERROR(CheckErasureFeature(context));
    if (!should_store) continue;
    if (!router) {
      router.emplace(context.node.runtime, context.node.transfers->GetBulkRpc(), context.topology)
          .MarkAsBackground();
    }
    const std::vector<RowView> all_rows = SplitRows(slice_rows);
    for (std::span<const RowView> rows = all_rows; !rows.empty();) {
      const size_t count = std::min(rows.size(), kErasuresPerBatch);
      CO_ASSIGN_OR_RETURN(const size_t omitted_count,
                          co_await StoreErasures(context, *router, hash_range, rows.first(count)));
      rows = rows.subspan(count);
      skipped_count += omitted_count;
    }
  }
  if (!has_erasures) co_return nullptr;
  if (skipped_count > 0) {
    LogWarning("a restore has not stored the erasures that cover events of this cluster",
               {{"backup", context.name}, {"erasure_count", skipped_count}});
  }
  auto finish_set = [builder] {
    return std::make_shared<const ErasureSet>(std::vector{builder->FinishRun()});
  };
  co_return co_await RunOnWorker(context.node.runtime.workers, Lane::kBackground,
                                 std::move(finish_set));
}

}  // namespace waybill
