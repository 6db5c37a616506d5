#pragma once

#include <array>
#include <vector>

#include "part/block_codec.h"
#include "part/column_batch.h"

namespace waybill {

// The ColumnBatch of a block in part format 1.
class BlockColumns final : public ColumnBatch {
 public:
  explicit BlockColumns(RowStamp insert_stamp = {}) : insert_stamp_(insert_stamp) {}

  // As BlockDecoder::OpenBlock.
  Status OpenBlock(std::string_view block, const RowBounds& bounds);
  // Fails with kDataLoss if a column that was read is malformed.
  const Status& GetStatus() const { return status_; }

  std::span<const int64_t> ReadTimes() override;
  StringColumn ReadShipmentIds() override;
  StringColumn ReadStrings(size_t field_index) override { return ReadCells(field_index); }
  std::span<const double> ReadNumbers(size_t field_index) override;
  StringColumn ReadExtraFields() override { return ReadCells(kColumnCount - 1); }
  void VisitRows(const RowSelection& rows,
                 absl::FunctionRef<void(const StampedRow&)> visitor) override;

 private:
  static constexpr size_t kTimeColumn = kColumnCount;
  static constexpr size_t kShipmentIdColumn = kColumnCount + 1;
  static constexpr size_t kRunColumn = kColumnCount + 2;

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

  RowStamp insert_stamp_;
  BlockDecoder decoder_;
  size_t row_count_ = 0;
  uint32_t decoded_column_mask_ = 0;
  Status status_;
  std::vector<int64_t> times_;
  std::vector<std::string_view> shipment_ids_;
  std::vector<uint16_t> run_indexes_;
  std::array<std::vector<std::string_view>, kColumnCount> strings_;
  std::array<std::vector<uint16_t>, kColumnCount>
      codes_;  // Empty for a column without a dictionary.
  std::array<std::vector<double>, kNumberFieldNames.size()> numbers_;
  DecodedRows decoded_rows_;
};

}  // namespace waybill
