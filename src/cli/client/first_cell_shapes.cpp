#include "cli/client/first_cell_shapes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace waybill {
namespace {

size_t GetMaskIndex(std::string_view row) { return absl::ascii_isdigit(row.front()) ? 1 : 0; }

uint64_t GetSizeBit(std::string_view row, char delimiter) {
  return uint64_t{1} << std::min<size_t>(row.find(delimiter), 63);
}

// Each digit counts as any other, and so does each byte outside ASCII.
size_t GetByteIndex(unsigned char byte) {
  if (absl::ascii_isdigit(byte)) return '0';
  return std::min<size_t>(byte, 127);
}

// A time has digits at most offsets, but its proper suffix never starts with a date.
bool StartsWithDate(std::string_view row) {
  return row.size() >= 10 && row[4] == '-' && row[7] == '-' &&
         std::ranges::count_if(row.substr(0, 10), absl::ascii_isdigit) == 8;
}

}  // namespace

void FirstCellShapes::AddRow(std::string_view row, char delimiter) {
  const size_t cell_size = row.find(delimiter);
  if (cell_size == std::string_view::npos) return;
  size_masks[GetMaskIndex(row)] |= GetSizeBit(row, delimiter);
  // A rest that starts at the closing quote has no shape of a cell.
  const size_t end_offset = cell_size - (row.starts_with('"') && cell_size > 0 ? 1 : 0);
  for (size_t offset = 1; offset < end_offset; ++offset) {
    suffix_size_masks[GetMaskIndex(row.substr(offset))] |=
        uint64_t{1} << std::min<size_t>(cell_size - offset, 63);
    const size_t index = GetByteIndex(row[offset]);
    inner_byte_masks[index / 64] |= uint64_t{1} << (index % 64);
  }
}

bool FirstCellShapes::MayBeCutRow(std::string_view row, char delimiter) const {
  if (row.empty()) return false;
  const uint64_t size_bit = GetSizeBit(row, delimiter);
  const size_t index = GetByteIndex(row.front());
  const bool starts_with_inner_byte = ((inner_byte_masks[index / 64] >> (index % 64)) & 1) != 0;
  const bool may_be_suffix = starts_with_inner_byte &&
                             (suffix_size_masks[GetMaskIndex(row)] & size_bit) != 0 &&
                             !StartsWithDate(row);
  return (may_be_suffix || (size_masks[GetMaskIndex(row)] & size_bit) == 0) &&
         (size_masks[0] | size_masks[1]) >> 1 >= size_bit;
}

}  // namespace waybill
