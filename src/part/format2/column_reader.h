#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "part/format2/delta_column.h"
#include "part/format2/number_column.h"
#include "part/format2/part_dictionary.h"
#include "part/format2/string_column.h"

namespace waybill {

// Reads any non-empty range of rows of any column of a block. Malformed input is kDataLoss. A
// result is valid until the same column is read again.
class ColumnReader {
 public:
  struct Stamps {
    std::span<const int64_t> commit_versions;
    std::span<const int64_t> order_versions;
  };

  // bytes has at least the block's prefix prefix_index, whose columns become readable. dictionary
  // may be null if the block uses none. Both must outlive their use.
  Status OpenBlock(std::string_view bytes, size_t prefix_index, size_t row_count,
                   const PartDictionary* dictionary);
  // Makes the columns of a further prefix readable. bytes may be at another address.
  Status ExtendPrefix(std::string_view bytes, size_t prefix_index);

  size_t GetRowCount() const { return row_count_; }
  // The result is valid until the next OpenBlock.
  StatusOr<const RunReader*> LoadShipments();
  StatusOr<std::string_view> ReadShipmentId(size_t run_index);

  StatusOr<IndexedValues<std::string_view>> ReadStrings(ColumnId column, IndexRange rows);
  bool MayContainString(ColumnId column, std::string_view value) {
    return !ParseStrings(column) || strings_[column].MayContain(value);
  }
  StatusOr<IndexedValues<Location>> ReadLocations(IndexRange rows);
  // A row's Location::coordinate_bytes overrides the coordinates in the result.
  StatusOr<IndexedValues<std::optional<double>>> ReadNumbers(size_t field_index, IndexRange rows);
  StatusOr<std::span<const int64_t>> ReadTimes(IndexRange rows);
  // times are those of rows.
  StatusOr<Stamps> ReadStamps(IndexRange rows, std::span<const int64_t> times);
  // As BlockDecoder::ReadCompression.
  StatusOr<Compression> ReadCompression();

  // Of the buffers that the row count does not bound.
  size_t GetCapacity() const;

 private:
  bool ParseStrings(ColumnId column);
  Status MakeColumnError(ColumnId column) const;

  size_t row_count_ = 0;
  size_t located_column_count_ = 0;
  size_t next_offset_ = 0;
  const PartDictionary* dictionary_ = nullptr;
  std::array<std::string_view, kStoredColumns.size()> column_bytes_;
  std::bitset<kStringColumnCount> parsed_columns_;
  std::array<StringColumnReader, kStringColumnCount> strings_;
  std::array<NumberColumnReader, kNumberFieldNames.size()> numbers_;
  DeltaColumnReader times_;
  StampReader stamps_;
  ScratchArray<Location> locations_;
};

}  // namespace waybill
