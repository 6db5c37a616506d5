#pragma once

#include "part/part.h"

namespace waybill {

// Visits the rows of a memory-backed part within hash_range, in row order. Unlike a RowCursor, it
// decodes no other row, and verifies no checksum again. An error can follow some visited rows.
Status ScanHashRange(const Part& part, HashRange hash_range,
                     absl::FunctionRef<void(const StampedRow&)> visitor);

}  // namespace waybill
