// The parts that a read of a hash range needs.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "part/part.h"
#include "query/read_context.h"

namespace waybill {

struct RangeScan {
  HashRange hash_range;
  TimeRange time_range;
  std::vector<VisiblePart> parts;
};

// Shortens scan.hash_range until it overlaps at most a few more parts than its first hash does, and
// drops the other parts. A merging scan holds a block of each part, so this bounds its memory.
void NarrowWindow(RangeScan& scan);

}  // namespace waybill
