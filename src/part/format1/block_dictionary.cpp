#include "part/format1/block_dictionary.h"

#include <algorithm>

namespace waybill {
namespace {

static_assert(kMaxFormat1BlockRows <= UINT8_MAX, "a code is one byte");

constexpr std::array<uint8_t, kMaxFormat1BlockRows> kAbsentCodes{};

// Returns false unless the sizes of the columns add up to the size of dictionaries.
bool FindColumn(std::string_view dictionaries, size_t column, std::string_view& column_bytes) {
  ByteReader reader(dictionaries);
  ByteReader size_reader(reader.ReadBytes(kDictionarySizesSize));
#pragma unroll
  for (size_t index = 0; index < kColumnCount; ++index) {
    if (!IsDictionaryColumn(index)) continue;
    const std::string_view bytes = reader.ReadBytes(size_reader.ReadValue<uint32_t>());
    if (index == column) column_bytes = bytes;
  }
  return !reader.HasFailed() && reader.IsAtEnd();
}

}  // namespace

bool ParseDictionary(std::string_view dictionaries, size_t column, size_t row_count,
                     Dictionary& output) {
  output.codes = std::span(kAbsentCodes).first(row_count);
  output.cells.assign(1, {});
  std::string_view bytes;
  if (!FindColumn(dictionaries, column, bytes)) return false;
  if (bytes.empty()) return true;
  if (bytes.size() < row_count) return false;

  const std::span codes(reinterpret_cast<const uint8_t*>(bytes.data()), row_count);
  uint8_t max_code = 0;
  for (const uint8_t code : codes) max_code = std::max(max_code, code);
  output.cells.resize(max_code + 1);
  const char* cell = bytes.data() + row_count;
  const char* const end = bytes.data() + bytes.size();
  for (std::string_view& entry : std::span(output.cells).subspan(1)) {
    const size_t size = MeasureCell(column, cell, end);
    if (size == 0) return false;
    entry = {cell, size};
    cell += size;
  }
  output.codes = codes;
  return cell == end;
}

}  // namespace waybill
