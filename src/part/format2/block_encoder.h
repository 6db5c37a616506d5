#pragma once

#include <array>
#include <string>
#include <vector>

#include "part/block.h"
#include "part/format2/number_column.h"
#include "part/format2/part_dictionary.h"
#include "part/format2/string_column.h"

namespace waybill {

// Encodes a few dozen rows at a time, column by column. It thus has short loops without dependent
// stores, and still learns in time that the block has become large.
class Format2Encoder final : public BlockEncoder {
 public:
  // Forgets any added rows. dictionary is null, or outlives its use.
  void StartPart(const TrainedDictionary* dictionary);

  void AddRow(RowView row, RowStamp stamp) override;
  bool IsFull() const override;
  EncodedBlock FinishBlock(Compression compression) override;

  // For a ScratchLease. The other buffers grow in proportion.
  size_t GetCapacity() const { return rows_.capacity() + block_.capacity(); }

 private:
  void EncodePendingRows();
  // is_equal compares two elements of batch_.
  template <typename Comparison>
  RunBatch FindRuns(Comparison is_equal) const;
  const ColumnValues& GetPendingRow(size_t index) const {
    return batch_[batch_.size() - pending_row_count_ + index];
  }
  void EncodeStrings(ColumnId column);
  void EncodeLocations();
  void EncodeNumbers(size_t field_index);
  size_t GetTextSize() const;
  void AppendColumns(Compression compression);

  const TrainedDictionary* dictionary_ = nullptr;
  std::array<StringColumnEncoder, kStringColumnCount> strings_;
  std::array<NumberColumnEncoder, kNumberFieldNames.size()> numbers_;
  StampColumns stamps_;

  // The last encoded row of the block, if any, and then the pending rows.
  std::string rows_;
  std::vector<ColumnValues> batch_;
  size_t pending_row_count_ = 0;
  bool location_has_coordinates_ = false;  // In the last run.

  std::vector<uint64_t> shipment_lengths_;
  ScratchBuffer location_buffer_;
  std::vector<PatternKey> location_keys_;
  std::string column_;
  std::string block_;
};

}  // namespace waybill
