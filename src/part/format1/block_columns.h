#pragma once

#include <array>
#include <vector>

#include "part/format1/block_codec.h"

namespace waybill {

class Format1Columns final : public BlockColumns {
 public:
  Status OpenBlock(BlockBytes& bytes, const RowBounds& bounds,
                   const PartDictionary* dictionary) override;

  std::span<const int64_t> ReadTimes() override;
  StringColumn ReadShipmentIds() override;
  StringColumn ReadStrings(size_t field_index) override { return ReadCells(field_index); }
  std::span<const double> ReadNumbers(size_t field_index) override;
  StringColumn ReadExtraFields() override { return ReadCells(kColumnCount - 1); }

 private:
  static constexpr size_t kTimeColumn = kColumnCount;
  static constexpr size_t kShipmentIdColumn = kColumnCount + 1;
  static constexpr size_t kRunColumn = kColumnCount + 2;

  StatusOr<BlockDecoder*> OpenDecoder() override;
  // Returns true for the first call with column in this block.
  bool MarkAsDecoded(size_t column);
  // Returns false if the runs are malformed.
  bool LoadRuns();
  StringColumn ReadCells(size_t column);
  // Returns null if the column has no dictionary in this block, or a malformed one.
  const Dictionary* LoadDictionary(size_t column);
  void ReportMalformedColumn(size_t column);
  // Sets the element of output for each row to parse(cell), or to absent_value.
  template <typename Value, typename Parser>
  void DecodeColumn(size_t column, Value absent_value, Parser parse, std::vector<Value>& output);

  Format1Decoder decoder_;
  size_t row_count_ = 0;
  uint32_t decoded_column_mask_ = 0;
  std::span<const int64_t> times_;
  std::vector<std::string_view> shipment_ids_;
  std::vector<uint16_t> run_indexes_;
  std::array<std::vector<std::string_view>, kColumnCount> strings_;
  std::array<std::vector<uint16_t>, kColumnCount>
      codes_;  // Empty for a column without a dictionary.
  std::array<std::vector<double>, kNumberFieldNames.size()> numbers_;
};

}  // namespace waybill
