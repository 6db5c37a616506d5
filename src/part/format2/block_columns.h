#pragma once

#include <array>
#include <optional>

#include "part/block.h"
#include "part/format2/block_decoder.h"

namespace waybill {

class Format2Columns final : public BlockColumns {
 public:
  Status OpenBlock(BlockBytes& bytes, const RowBounds& bounds,
                   const PartDictionary* dictionary) override;

  std::span<const int64_t> ReadTimes() override;
  StringColumn ReadShipmentIds() override { return ReadColumn(kShipmentIdColumn); }
  StringColumn ReadStrings(size_t field_index) override;
  bool MayContainString(size_t field_index, std::string_view value) override;
  std::span<const double> ReadNumbers(size_t field_index) override;
  StringColumn ReadExtraFields() override { return ReadColumn(kExtraFieldsColumn); }

 private:
  // What has been decoded of the current block. An empty span has not.
  struct DecodedColumns {
    std::span<const int64_t> times;
    std::array<StringColumn, kStringColumnCount> strings;
    IndexedValues<Location> locations;
    std::array<StringColumn, Location::kStringCount> location_strings;
    std::array<std::span<const double>, kNumberFieldNames.size()> numbers;
  };

  StatusOr<BlockDecoder*> OpenDecoder() override;
  IndexRange GetAllRows() const { return {0, reader_.GetRowCount()}; }
  Status LoadColumn(ColumnId column);
  // Records an error, and then returns a default Value for each row.
  template <typename Value>
  IndexedValues<Value> UnwrapValues(const StatusOr<IndexedValues<Value>>& values);
  StringColumn ReadColumn(ColumnId column);
  IndexedValues<Location> ReadLocations();
  void CopyLocationCoordinates(size_t field_index, std::span<double> numbers);

  BlockBytes* bytes_ = nullptr;
  const PartDictionary* dictionary_ = nullptr;
  ColumnReader reader_;
  Format2Decoder row_decoder_;  // Has its own buffers, so decoded columns stay valid.
  DecodedColumns decoded_;
  std::array<ScratchArray<std::string_view>, Location::kStringCount> location_buffers_;
  std::array<ScratchArray<double>, kNumberFieldNames.size()> number_buffers_;
};

}  // namespace waybill
