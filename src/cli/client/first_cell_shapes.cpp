#include "cli/client/first_cell_shapes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace waybill {
namespace {

size_t GetMaskIndex(std::string_view row) { return absl::ascii_isdigit(row.front()) ? 1 : 0; }

uint64_t GetSizeBit(std::string_view row, char delimiter) {
  return uint64_t{1} << std::min<size_t>(row.find(delimiter), 63);
}

}  // namespace

void FirstCellShapes::AddRow(std::string_view row, char delimiter) {
  if (row.find(delimiter) == std::string_view::npos) return;
  size_masks[GetMaskIndex(row)] |= GetSizeBit(row, delimiter);
}

bool FirstCellShapes::MayBeCutRow(std::string_view row, char delimiter) const {
  if (row.empty()) return false;
  const uint64_t size_bit = GetSizeBit(row, delimiter);
  return (size_masks[GetMaskIndex(row)] & size_bit) == 0 &&
         (size_masks[0] | size_masks[1]) >> 1 >= size_bit;
}

}  // namespace waybill
