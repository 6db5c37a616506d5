// Reads of the erasures in a part, and of the rows that erasures cover. All functions block.
#pragma once

#include "part/column_batch.h"
#include "part/part.h"

namespace waybill {

StatusOr<std::shared_ptr<const ErasureRun>> ReadErasureRun(const Part& part);

// Keeps the elements of rows that erasures may cover or reorder. It reads two columns.
void KeepAffectedRows(const PartErasures& erasures, ColumnBatch& batch, RowSelection& rows);
void RemoveErasedRows(const PartErasures& erasures, ColumnBatch& batch, RowSelection& rows);

// Shows the rows of batch with the order versions that erasures give them.
class ReorderedBatch final : public ColumnBatch {
 public:
  ReorderedBatch(ColumnBatch& batch, const PartErasures& erasures)
      : batch_(batch), erasures_(erasures) {}

  std::span<const int64_t> ReadTimes() override { return batch_.ReadTimes(); }
  StringColumn ReadShipmentIds() override { return batch_.ReadShipmentIds(); }
  StringColumn ReadStrings(size_t field_index) override { return batch_.ReadStrings(field_index); }
  bool MayContainString(size_t field_index, std::string_view value) override {
    return batch_.MayContainString(field_index, value);
  }
  std::span<const double> ReadNumbers(size_t field_index) override {
    return batch_.ReadNumbers(field_index);
  }
  StringColumn ReadExtraFields() override { return batch_.ReadExtraFields(); }
  void VisitRows(const RowSelection& rows,
                 absl::FunctionRef<void(const StampedRow&)> visitor) override {
    batch_.VisitRows(rows, [&](const StampedRow& row) { visitor(erasures_.ReorderRow(row)); });
  }

 private:
  ColumnBatch& batch_;
  const PartErasures& erasures_;
};

struct ErasedRows {
  bool IsEmpty() const { return summary.row_count == 0 && reordered_count == 0; }

  RowSummary summary;
  uint64_t reordered_count = 0;  // Of the rows that remain.
  uint64_t stamp_digest = 0;     // The amount by which both kinds reduce the part's.
};

// Of the visible rows that are not below cutoff_us, and that part.erasures cover or reorder. It
// reads only the blocks that an erasure overlaps.
StatusOr<ErasedRows> SummarizeErasedRows(const VisiblePart& part, int64_t cutoff_us);

// Visits the visible events that part.erasures, which must have a set, covers. Blocks.
Status VisitErasedEvents(const VisiblePart& part, absl::FunctionRef<void(RowView)> visitor);

}  // namespace waybill
