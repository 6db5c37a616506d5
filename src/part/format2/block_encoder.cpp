#include "part/format2/block_encoder.h"

#include <algorithm>

#include "part/format2/block_header.h"
#include "part/format2/delta_column.h"

namespace waybill {
namespace {

// Limits what a lookup reads and decompresses. A byte of text counts twice, for its decompression.
constexpr size_t kMaxBlockCost = 24 * kKiB;

}  // namespace

inline bool Format2Encoder::PreviousValue::UpdateValue(std::string_view value) {
  if (IsAbsent(value)) return !IsAbsent(std::exchange(value_, value));
  if (!IsAbsent(value_) && AreTextsEqual(value, value_)) return false;
  char* const copy = buffer_.Reserve(kLeadingPaddingSize + value.size()) + kLeadingPaddingSize;
  std::memcpy(copy, value.data(), value.size());
  value_ = {copy, value.size()};
  return true;
}

void Format2Encoder::StartPart(const TrainedDictionary* dictionary) {
  if (!times_.empty()) FinishBlock(Compression::kNone);
  dictionary_ = dictionary;
  for (size_t column = 0; column < kStringColumnCount; ++column) {
    strings_[column].SetSharedPatterns(dictionary == nullptr ? nullptr
                                                             : &dictionary->columns[column]);
  }
}

void Format2Encoder::AddRow(RowView row, RowStamp stamp) {
  const ColumnValues values(row);
#pragma unroll
  for (size_t column = 0; column < kStringColumnCount; ++column) {
    if (column == kLocationColumn) continue;
    const StringColumnTraits traits = kStringColumnTraits[column];
    const std::string_view value = values.strings[column];
    if (!traits.has_runs || previous_values_[column].UpdateValue(value) || times_.empty()) {
      strings_[column].StartRun(value, traits.has_suffixes);
    } else {
      strings_[column].ExtendRun();
    }
  }
  AddLocation(values);
#pragma unroll
  for (size_t index = 0; index < kNumberFieldNames.size(); ++index) {
    const bool is_in_location = index < Location::kCoordinateCount && location_has_coordinates_;
    numbers_[index].AddRow(is_in_location ? std::nullopt : values.number_bits[index]);
  }
  times_.push_back(row.GetTime());
  commit_versions_.push_back(int64_t(stamp.commit_version));
  order_differences_.push_back(stamp.commit_version - stamp.order_version);
}

// Only a shared location includes coordinates: otherwise the number columns need fewer bytes.
void Format2Encoder::AddLocation(const ColumnValues& values) {
  StringColumnEncoder& column = strings_[kLocationColumn];
  const bool includes_coordinates = dictionary_ != nullptr && dictionary_->has_coordinates;
  std::string_view location = values.EncodeLocation(includes_coordinates, location_buffer_);
  if (!previous_values_[kLocationColumn].UpdateValue(location) && !times_.empty())
    return column.ExtendRun();
  location_has_coordinates_ = includes_coordinates && column.TryStartSharedRun(location);
  if (location_has_coordinates_) return;
  if (includes_coordinates)
    location = values.EncodeLocation(/*includes_coordinates=*/false, location_buffer_);
  column.StartRun(location, /*should_pack_suffix=*/false);
}

size_t Format2Encoder::GetTextSize() const {
  size_t size = 0;
  for (const StringColumnEncoder& column : strings_) size += column.GetTextSize();
  return size;
}

bool Format2Encoder::IsFull() const {
  size_t cost = 2 * GetTextSize();
  for (const StringColumnEncoder& column : strings_) cost += column.GetSuffixByteCount();
  return cost >= kMaxBlockCost;
}

EncodedBlock Format2Encoder::FinishBlock(Compression compression) {
  max_text_size_ = std::max(max_text_size_, GetTextSize());
  const std::span<const uint64_t> lengths = strings_[kShipmentIdColumn].GetRunLengths();
  shipment_lengths_.assign(lengths.begin(), lengths.end());

  block_.clear();
  AppendValue(block_, Format2BlockHeader{uint16_t(times_.size()), Format2BlockHeader::kMarker,
                                         dictionary_ == nullptr ? 0 : dictionary_->id});
  AppendColumns(compression);
  block_.append(kPaddingSize, '\0');
  times_.clear();
  commit_versions_.clear();
  order_differences_.clear();
  return {block_, MeasureBlockPrefixes(block_)};
}

void Format2Encoder::AppendColumns(Compression compression) {
  for (const ColumnId column : kStoredColumns) {
    column_.clear();
    if (column < kStringColumnCount) {
      // A duplicate check mostly reads only the shipment ids and the times.
      strings_[column].FinishColumn(
          times_.size(), column == kShipmentIdColumn ? Compression::kNone : compression, column_);
    } else if (column <= kWeightColumn) {
      numbers_[column - kLatitudeColumn].FinishColumn(times_.size(), column_);
    } else if (column == kOrderVersionColumn) {
      AppendPackedIntegers(order_differences_, column_);
    } else {
      AppendDeltaColumn(column == kTimeColumn ? times_ : commit_versions_, shipment_lengths_,
                        column_);
    }
    AppendVarint(block_, column_.size());
    block_.append(column_);
  }
}

}  // namespace waybill
