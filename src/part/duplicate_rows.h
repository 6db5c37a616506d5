// Finds the rows that several parts of one shard have. Release 4.0 could store an event twice, if
// it was resent during an attach. All functions block, and set failed_part if reading a part fails.
#pragma once

#include <span>

#include "part/erased_rows.h"

namespace waybill {

inline constexpr char kDuplicateRowsMessage[] =
    "omitting the second copies of events that were stored twice";

// Scans the part with fewer rows, and probes the other.
StatusOr<bool> HaveCommonRow(const VisiblePart& left, const VisiblePart& right,
                             PartId& failed_part);

// Of the copies that a merge of parts under cutoff_us omits.
StatusOr<ErasedRows> SummarizeDuplicateRows(std::span<const VisiblePart> parts, int64_t cutoff_us,
                                            PartId& failed_part);

}  // namespace waybill
