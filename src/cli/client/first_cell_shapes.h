// Recognizes the rest of a CSV row whose start copytruncate has lost, within its first cell. Such a
// rest has every column, so only the earlier rows can show that it is none. See
// journal/followed-file-identity.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace waybill {

// The shape of a cell is its size, and whether it starts with a digit.
struct FirstCellShapes {
  void AddRow(std::string_view row, char delimiter);
  // Whether some added cell is longer than row's first one, and either none has its shape, or
  // the suffixes of the added cells have both its shape and its first byte.
  bool MayBeCutRow(std::string_view row, char delimiter) const;
  bool operator==(const FirstCellShapes&) const = default;

  // A bit for each size up to 63, for the cells without a leading digit and for those with one.
  std::array<uint64_t, 2> size_masks{};
  std::array<uint64_t, 2> suffix_size_masks{};  // The same for their proper suffixes.
  // A bit for each byte value that has occurred after the start of a cell.
  std::array<uint64_t, 2> inner_byte_masks{};
};

}  // namespace waybill
