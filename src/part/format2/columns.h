// The columns of format 2, and how a row's fields map to them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "event/row.h"

namespace waybill {

// The string columns are first, in the order of a row's bytes.
enum ColumnId : uint8_t {
  kShipmentIdColumn,
  kEventIdColumn,
  kStatusColumn,
  kCarrierColumn,
  kCustomerIdColumn,
  kLocationColumn,
  kDescriptionColumn,
  kExtraFieldsColumn,
  kLatitudeColumn,
  kLongitudeColumn,
  kWeightColumn,
  kTimeColumn,
  kCommitVersionColumn,
  kOrderVersionColumn,
};
inline constexpr size_t kStringColumnCount = kLatitudeColumn;

inline constexpr std::array kStoredColumns = {
    kCustomerIdColumn,    kCarrierColumn,     kShipmentIdColumn, kTimeColumn,
    kStatusColumn,        kLocationColumn,    kWeightColumn,     kEventIdColumn,
    kDescriptionColumn,   kExtraFieldsColumn, kLatitudeColumn,   kLongitudeColumn,
    kCommitVersionColumn, kOrderVersionColumn};
// How many of them each prefix of a block has, and then the whole block.
inline constexpr std::array<size_t, 3> kPrefixColumnCounts = {2, 7, kStoredColumns.size()};

// By index in kStringFieldNames.
inline constexpr std::array<ColumnId, kStringFieldNames.size()> kStringFieldColumns = {
    kEventIdColumn,  kStatusColumn,   kCarrierColumn,  kCustomerIdColumn,
    kLocationColumn, kLocationColumn, kLocationColumn, kDescriptionColumn};
constexpr ColumnId GetNumberColumn(size_t field_index) {
  return ColumnId(kLatitudeColumn + field_index);
}

struct StringColumnTraits {
  uint16_t presence_bit = 0;  // Zero unless the column is one optional field.
  // The encoder's choices: whether it packs suffixes, and whether equal neighbours form runs.
  bool has_suffixes = false;
  bool has_runs = false;
};

// By ColumnId.
inline constexpr std::array<StringColumnTraits, kStringColumnCount> kStringColumnTraits = {{
    {.has_suffixes = true, .has_runs = true},
    {.presence_bit = GetStringFieldBit(0), .has_suffixes = true},
    {.presence_bit = GetStringFieldBit(1)},
    {.presence_bit = GetStringFieldBit(2), .has_runs = true},
    {.presence_bit = GetStringFieldBit(3), .has_suffixes = true, .has_runs = true},
    {.has_runs = true},
    {.presence_bit = GetStringFieldBit(7), .has_suffixes = true},
    {.presence_bit = kExtraFieldsBit, .has_suffixes = true, .has_runs = true},
}};

// A facility usually determines its city, country and coordinates, so they are one value of
// kLocationColumn: a u16 presence mask, and then those fields as in a row.
struct Location {
  static constexpr size_t kFirstStringField = 4;
  static constexpr size_t kStringCount = 3;
  static constexpr size_t kCoordinateCount = 2;
  static constexpr uint16_t kStringBits = 0b111 << kFirstStringField;
  static constexpr uint16_t kCoordinateBits = GetNumberFieldBit(0) | GetNumberFieldBit(1);

  // Returns false if value is malformed.
  bool Parse(std::string_view value);

  uint16_t presence_mask = 0;
  std::array<std::string_view, kStringCount> strings;
  std::string_view string_bytes;
  std::string_view coordinate_bytes;  // If it is empty, the number columns have the coordinates.
};

// A row's value for each column. An absent string has a null data pointer.
struct ColumnValues {
  // Borrows from row. The value of kLocationColumn is only Location::string_bytes.
  explicit ColumnValues(RowView row);

  // Writes the value of kLocationColumn, which is shorter than the row, to output.
  std::string_view EncodeLocation(bool includes_coordinates, char* output) const;

  uint16_t presence_mask;
  std::array<std::string_view, kStringColumnCount> strings;
  std::array<std::optional<uint64_t>, kNumberFieldNames.size()> number_bits;
};

}  // namespace waybill
