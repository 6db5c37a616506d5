// The choices of a part's writer that readers need not know. journal/part-format.md and
// journal/part-format-2.md have the measurements.
#pragma once

#include <cstddef>
#include <cstdint>

#include "part/compression.h"

namespace waybill {

class PageSource;

struct PartEncoding {
  Compression compression = Compression::kNone;
  // A block ends at the first new shipment after this many rows. At most half of GetMaxBlockRows.
  size_t target_block_rows = 32;
  bool has_row_filter = true;
  // Format 2 trains a dictionary on this many bytes of rows. Zero gives no dictionary.
  size_t dictionary_sample_bytes = 0;
  // A cold read loads the filters of a whole section, and a truncation loses a whole section.
  size_t target_section_rows = 32'768;
  // Of each of the StampCurves in a dictionary of format 3.
  size_t curve_knot_count = 4;
};

// Estimates for a merge output, and for the group of rows of which it is a hash slice.
struct MergeOutputSize {
  double row_count = 0;
  double group_row_count = 0;
  double group_byte_count = 0;  // In the inputs.
  double merge_row_count = 0;   // Of all groups.
  // Some of the group's rows have the encoding of a large group already. They keep it, because the
  // other one takes up to twice the space.
  bool has_large_input = false;
};

PartEncoding ChooseInsertEncoding(uint16_t format_version, size_t row_count);
PartEncoding ChooseMergeEncoding(uint16_t format_version, const MergeOutputSize& size);
// Whether the part was written for a large group, to judge by its first section. Blocks.
StatusOr<bool> HasLargeEncoding(const PageSource& source);

}  // namespace waybill
