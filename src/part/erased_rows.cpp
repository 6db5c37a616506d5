#include "part/erased_rows.h"

#include <algorithm>

#include "part/column_scanner.h"

namespace waybill {
namespace {

using RowCallback = absl::FunctionRef<void(const StampedRow&)>;

Status VisitRows(const Part& part, const ScanRanges& ranges, RowCallback callback) {
  struct Visitor final : ColumnVisitor {
    explicit Visitor(RowCallback row_callback) : callback(row_callback) {}
    void AddBatch(ColumnBatch& batch, RowSelection& rows) override {
      batch.VisitRows(rows, callback);
    }

    RowCallback callback;
  };
  Visitor visitor(callback);
  for (const auto scanner = ColumnScanner::Create(part, ranges);;) {
    ASSIGN_OR_RETURN(const bool has_more, scanner->ScanNextRows(visitor));
    if (!has_more) return OkStatus();
  }
}

}  // namespace

StatusOr<std::shared_ptr<const ErasureRun>> ReadErasureRun(const Part& part) {
  ErasureRun::Builder builder;
  RETURN_IF_ERROR(VisitRows(part, {.time_range = {kErasureTime, kErasureTime}},
                            [&](const StampedRow& row) { builder.AddRow(row); }));
  return builder.FinishRun();
}

void KeepAffectedRows(const PartErasures& erasures, ColumnBatch& batch, RowSelection& rows) {
  KeepRows(rows, [&, times = batch.ReadTimes(), ids = batch.ReadShipmentIds()](size_t row_index) {
    const uint64_t hash = HashShipmentId(ids.GetValue(row_index));
    return erasures.MayCover({hash, hash}, {times[row_index], times[row_index]});
  });
}

void RemoveErasedRows(const PartErasures& erasures, ColumnBatch& batch, RowSelection& rows) {
  RowSelection candidates = rows;
  KeepAffectedRows(erasures, batch, candidates);
  if (candidates.empty()) return;
  RowSelection erased_rows;
  auto next_index = candidates.begin();
  batch.VisitRows(candidates, [&](RowView row) {
    if (erasures.CoversRow(row)) erased_rows.push_back(*next_index);
    ++next_index;
  });
  KeepRows(rows,
           [&](uint16_t row_index) { return !std::ranges::binary_search(erased_rows, row_index); });
}

Status VisitErasedEvents(const VisiblePart& part, absl::FunctionRef<void(RowView)> visitor) {
  const ScanRanges ranges{.hash_range = part.visible_range,
                          .time_range = {.last = kLastEventTime},
                          .erasures = part.erasures,
                          .selects_affected_rows = true};
  return VisitRows(*part.part, ranges, [&](const StampedRow& row) {
    if (part.erasures.CoversRow(row)) visitor(row);
  });
}

StatusOr<ErasedRows> SummarizeErasedRows(const VisiblePart& part, int64_t cutoff_us) {
  ErasedRows erased;
  if (!part.erasures) return erased;
  const ScanRanges ranges{.hash_range = part.visible_range,
                          .time_range = {.first = cutoff_us},
                          .erasures = part.erasures,
                          .selects_affected_rows = true};
  RETURN_IF_ERROR(VisitRows(*part.part, ranges, [&](const StampedRow& row) {
    const uint64_t digest = row.ComputeDigest();
    if (part.erasures.CoversRow(row)) {
      erased.summary += {1, digest};
      erased.stamp_digest += row.stamp.ComputeDigest(digest);
    } else if (const RowStamp stamp = part.erasures.ReorderRow(row).stamp; stamp != row.stamp) {
      ++erased.reordered_count;
      erased.stamp_digest += row.stamp.ComputeDigest(digest) - stamp.ComputeDigest(digest);
    }
  }));
  return erased;
}

}  // namespace waybill
