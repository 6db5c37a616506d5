#include "part/format2/columns.h"

#include <algorithm>
#include <bit>

#include "part/cell.h"

namespace waybill {
namespace {

// field is a string in a well-formed row. Advances it.
[[gnu::always_inline]] inline std::string_view ConsumeString(const char*& field) {
  size_t size = uint8_t(*field);
  if (size < 0x80) [[likely]] {
    ++field;
  } else {
    size = ByteReader({field, kMaxVarintSize}).ReadVarint();
    field += GetVarintSize(size);
  }
  field += size;
  return {field - size, size};
}

}  // namespace

bool Location::Parse(std::string_view value) {
  if (value.size() < sizeof presence_mask) return false;
  presence_mask = LoadValue<uint16_t>(value.data());
  const char* field = value.data() + sizeof presence_mask;
  const char* const end = value.data() + value.size();
#pragma unroll
  for (size_t index = 0; index < kStringCount; ++index) {
    strings[index] = {};
    if ((presence_mask & GetStringFieldBit(kFirstStringField + index)) == 0) continue;
    if (MeasureCell(kFirstStringField + index, field, end) == 0) return false;
    strings[index] = ConsumeString(field);
  }
  string_bytes = {value.data() + sizeof presence_mask, field};
  coordinate_bytes = {field, end};
  const size_t coordinate_count = std::popcount(unsigned(presence_mask & kCoordinateBits));
  return (presence_mask & ~(kStringBits | kCoordinateBits)) == 0 &&
         coordinate_bytes.size() == coordinate_count * sizeof(double);
}

ColumnValues::ColumnValues(RowView row)
    : presence_mask(LoadValue<uint16_t>(row.GetBytes().data() + RowView::kPresenceMaskOffset)) {
  const char* field = row.GetBytes().data() + RowView::kHeaderSize;
  strings[kShipmentIdColumn] = ConsumeString(field);
  const char* location_begin = nullptr;
#pragma unroll
  for (size_t index = 0; index < kStringFieldColumns.size(); ++index) {
    const ColumnId column = kStringFieldColumns[index];
    if (index == Location::kFirstStringField) location_begin = field;
    if (presence_mask & GetStringFieldBit(index)) strings[column] = ConsumeString(field);
    if (column == kLocationColumn) strings[column] = {location_begin, field};
  }
  for (size_t index = 0; index < number_bits.size(); ++index) {
    if ((presence_mask & GetNumberFieldBit(index)) == 0) continue;
    number_bits[index] = LoadValue<uint64_t>(field);
    field += sizeof(double);
  }
  if (presence_mask & kExtraFieldsBit) strings[kExtraFieldsColumn] = ConsumeString(field);
}

std::string_view ColumnValues::EncodeLocation(bool includes_coordinates, char* output) const {
  const std::string_view string_bytes = strings[kLocationColumn];
  const uint16_t mask = presence_mask & (Location::kStringBits |
                                         (includes_coordinates ? Location::kCoordinateBits : 0));
  char* end = std::copy_n(string_bytes.data(), string_bytes.size(), StoreValue(output, mask));
  for (size_t index = 0; index < Location::kCoordinateCount; ++index) {
    if (includes_coordinates && number_bits[index]) end = StoreValue(end, *number_bits[index]);
  }
  return {output, end};
}

}  // namespace waybill
