// The cells of a block.
#pragma once

#include <bit>
#include <string_view>

#include "event/row.h"

namespace waybill {

// One column per optional field, in the order of the presence mask's bits and of a row's bytes. A
// cell has the same bytes as the field has in a row, so transposing is only copying.
inline constexpr size_t kColumnCount = std::bit_width(kExtraFieldsBit);
// A cell of at most this size is copied with this constant size, which needs no call or branch.
// Buffers have this much padding.
inline constexpr size_t kShortCellSize = 48;

constexpr bool IsNumberColumn(size_t column) {
  return column >= kStringFieldNames.size() && column + 1 < kColumnCount;
}

[[gnu::cold, gnu::noinline]] inline size_t MeasureLongString(const char* cell, const char* end) {
  ByteReader reader({cell, end});
  const size_t length = reader.ReadLengthPrefixed().size();
  const size_t size = GetVarintSize(length) + length;
  // The last condition rejects a padded varint, which would give a non-canonical row.
  return !reader.HasFailed() && cell + size == reader.GetRemaining().data() ? size : 0;
}

// Returns zero if the cell is malformed or extends past end.
inline size_t MeasureCell(size_t column, const char* cell, const char* end) {
  const size_t available_size = end - cell;
  if (IsNumberColumn(column)) return available_size >= sizeof(double) ? sizeof(double) : 0;
  if (available_size > 0) {
    const size_t length = uint8_t(*cell);
    if (length < 0x80 && length < available_size) return length + 1;
  }
  return MeasureLongString(cell, end);
}

// Both buffers are padded. Returns the address after the copy.
inline char* CopyPaddedCell(std::string_view cell, char* output) {
  if (cell.size() <= kShortCellSize) [[likely]] {
    std::memcpy(output, cell.data(), kShortCellSize);
  } else {
    std::memcpy(output, cell.data(), cell.size());
  }
  return output + cell.size();
}

}  // namespace waybill
