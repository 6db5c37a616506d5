#include "backup/erasure_restore.h"

#include "backup/recorded_erasures.h"
#include "common/log.h"
#include "part/row_order.h"

namespace waybill {
namespace {

// Their parts are selected in one step of the event loop.
constexpr size_t kErasuresPerBatch = 256;

struct DirectoryErasures {
  std::string rows;
  std::shared_ptr<const ErasureSet> set;
};

struct Candidate {
  std::string row;
  TimeRange time_range;  // Of the erasure, without the expired times.
  std::vector<VisiblePart> parts;
};

// Returns the candidates that cover no row of their parts. Blocks.
StatusOr<ReinsertedRows> SelectHarmlessErasures(const std::vector<Candidate>& candidates) {
  ReinsertedRows rows;
  for (const Candidate& candidate : candidates) {
    const RowView row(candidate.row.data());
    const Erasure erasure = ParseErasureRow(row).value_or(Erasure());
    bool covers_row = false;
    const auto check_row = [&](RowView stored_row) {
      covers_row |= erasure.kind == Erasure::Kind::kErase ||
                    stored_row.ComputeTieBreaker() == erasure.event_digest;
      return !covers_row;
    };
    const ShipmentScan scan{row.GetShipmentId(), row.GetHash(), candidate.time_range};
    for (const VisiblePart& part : candidate.parts) {
      const Status status = part.ScanShipment(scan, ReadMode::kBlocking, check_row);
      if (!status.ok())
        return MakeError(StatusCode::kUnavailable, "cannot read a part: {}", status);
    }
    if (!covers_row) rows.AddRow(row, kFirstClockOrder);
  }
  return rows;
}

Task<StatusOr<ReinsertedRows>> SelectErasures(const BackupTaskContext& context,
                                              HashRange hash_range, std::span<const RowView> rows) {
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await context.replicas.WaitUntilFresh(hash_range, options));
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
  co_return co_await RunOnWorker(
      context.node.runtime.workers, Lane::kBackground,
      [candidates = std::move(candidates)] { return SelectHarmlessErasures(candidates); });
}

}  // namespace

Task<StatusOr<std::shared_ptr<const ErasureSet>>> RestoreErasures(
    const BackupTaskContext& context, const proto::BackupDescriptor& descriptor,
    HashRange hash_range, ErasureWriter write_rows) {
  auto load = [directory = context.directory, name = context.name, descriptor,
               hash_range]() -> StatusOr<DirectoryErasures> {
    ASSIGN_OR_RETURN(std::string rows, LoadErasures(directory, name, descriptor, hash_range));
    ErasureRun::Builder builder;
    for (const RowView row : SplitRows(rows)) builder.AddRow({row});
    return DirectoryErasures{std::move(rows),
                             std::make_shared<const ErasureSet>(std::vector{builder.FinishRun()})};
  };
  CO_ASSIGN_OR_RETURN(const DirectoryErasures erasures,
                      co_await context.worker.RunJob(std::move(load)));
  if (erasures.rows.empty()) co_return nullptr;
  if (!context.node.topology->HasFeature(kErasureFeature)) {
    co_return absl::FailedPreconditionError(
        "the directory has erasures, which need cluster version 4; run `waybill upgrade finalize`, "
        "and repeat the restore");
  }
  if (!write_rows) co_return erasures.set;

  const std::vector<RowView> all_rows = SplitRows(erasures.rows);
  size_t skipped_count = all_rows.size();
  for (std::span<const RowView> rows = all_rows; !rows.empty();) {
    const size_t count = std::min(rows.size(), kErasuresPerBatch);
    CO_ASSIGN_OR_RETURN(ReinsertedRows selected_rows,
                        co_await SelectErasures(context, hash_range, rows.first(count)));
    rows = rows.subspan(count);
    skipped_count -= selected_rows.GetRowCount();
    CO_RETURN_IF_ERROR(co_await write_rows(std::move(selected_rows)));
  }
  if (skipped_count > 0) {
    LogWarning("a restore has not stored the erasures that cover events of this cluster",
               {{"backup", context.name}, {"erasure_count", skipped_count}});
  }
  co_return erasures.set;
}

}  // namespace waybill
