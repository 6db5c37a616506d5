// Reads of the erasures in a part, and of the rows that erasures cover. All functions block.
#pragma once

#include "part/column_batch.h"
#include "part/part.h"

namespace waybill {

StatusOr<std::shared_ptr<const ErasureRun>> ReadErasureRun(const Part& part);

// Keeps the elements of rows that erasures cover if is_erased, and otherwise the others.
void FilterErasedRows(const PartErasures& erasures, bool is_erased, ColumnBatch& batch,
                      RowSelection& rows);

struct ErasedRows {
  RowSummary summary;
  uint64_t stamp_digest = 0;
};

// Of the visible rows that are not below cutoff_us, and that part.erasures cover. It reads only
// the blocks that an erasure overlaps.
StatusOr<ErasedRows> SummarizeErasedRows(const VisiblePart& part, int64_t cutoff_us);

}  // namespace waybill
