#pragma once

#include <cstdint>
#include <string_view>

#include "common/bytes.h"
#include "part/format2/columns.h"
#include "part/format2/packed_integers.h"
#include "part/part_format.h"

namespace waybill {

struct Format2BlockHeader {
  // No block of format 1 has these bytes here, so a block without a footer shows its format.
  static constexpr uint16_t kMarker = 0xff02;

  // A block that is too short gives zeros.
  static Format2BlockHeader Parse(std::string_view block) {
    return ByteReader(block).ReadValue<Format2BlockHeader>();
  }

  uint16_t row_count = 0;
  uint16_t marker = 0;
  uint32_t dictionary_id = 0;  // Zero if the part has no dictionary.
};

// Each prefix includes the first bytes after its columns, as their padding.
inline BlockPrefixSizes MeasureBlockPrefixes(std::string_view block) {
  ByteReader reader(block);
  reader.ReadValue<Format2BlockHeader>();
  BlockPrefixSizes sizes{};
  for (size_t index = 0, column_count = 0; index < sizes.size(); ++index) {
    for (; column_count < kPrefixColumnCounts[index]; ++column_count) reader.ReadLengthPrefixed();
    sizes[index] = uint32_t(block.size() - reader.GetRemaining().size() + kPaddingSize);
  }
  return sizes;
}

}  // namespace waybill
