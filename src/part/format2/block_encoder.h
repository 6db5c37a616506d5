#pragma once

#include <array>
#include <string>
#include <vector>

#include "part/block.h"
#include "part/format2/number_column.h"
#include "part/format2/part_dictionary.h"
#include "part/format2/string_column.h"

namespace waybill {

// Encodes each row as it arrives, so that it knows when the block has become large.
class Format2Encoder final : public BlockEncoder {
 public:
  // Forgets any added rows. dictionary is null, or outlives its use.
  void StartPart(const TrainedDictionary* dictionary);

  void AddRow(RowView row, RowStamp stamp) override;
  bool IsFull() const override;
  EncodedBlock FinishBlock(Compression compression) override;

  // For a ScratchLease. The buffers grow with the largest block.
  size_t GetCapacity() const { return max_text_size_; }

 private:
  // The value of a column in the previous row.
  class PreviousValue {
   public:
    // Stores value, and returns true if it differs from the stored one.
    bool UpdateValue(std::string_view value);

   private:
    std::string_view value_;
    ScratchBuffer buffer_;
  };

  void AddLocation(const ColumnValues& values);
  size_t GetTextSize() const;
  void AppendColumns(Compression compression);

  const TrainedDictionary* dictionary_ = nullptr;
  std::array<StringColumnEncoder, kStringColumnCount> strings_;
  std::array<PreviousValue, kStringColumnCount> previous_values_;
  std::array<NumberColumnEncoder, kNumberFieldNames.size()> numbers_;
  bool location_has_coordinates_ = false;  // Of the current run.
  std::vector<int64_t> times_;
  std::vector<int64_t> commit_versions_;
  std::vector<uint64_t> order_differences_;

  std::vector<uint64_t> shipment_lengths_;
  ScratchBuffer location_buffer_;
  std::string column_;
  std::string block_;
  size_t max_text_size_ = 0;
};

}  // namespace waybill
