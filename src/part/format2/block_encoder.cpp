#include "part/format2/block_encoder.h"

#include <algorithm>
#include <utility>

#include "part/format2/block_header.h"
#include "part/format2/delta_column.h"

namespace waybill {
namespace {

// Limits what a lookup reads and decompresses. A byte of text counts twice, for its decompression.
constexpr size_t kMaxBlockCost = 24 * kKiB;
constexpr size_t kMaxPendingBytes = 8 * kKiB;

}  // namespace

void Format2Encoder::StartPart(const TrainedDictionary* dictionary) {
  if (!stamps_.times.empty()) *this = {};
  dictionary_ = dictionary;
  for (size_t column = 0; column < kStringColumnCount; ++column) {
    strings_[column].SetSharedPatterns(dictionary == nullptr ? nullptr
                                                             : &dictionary->columns[column]);
  }
}

void Format2Encoder::AddRow(RowView row, RowStamp stamp) {
  rows_.append(row.GetBytes());
  stamps_.AddRow(row.GetTime(), stamp);
  if (++pending_row_count_ == RunBatch::kMaxRowCount || rows_.size() >= kMaxPendingBytes)
    EncodePendingRows();
}

void Format2Encoder::EncodePendingRows() {
  batch_.clear();
  size_t last_row_offset = 0;
  for (size_t offset = 0; offset < rows_.size();) {
    const RowView row(rows_.data() + offset);
    batch_.emplace_back(row);
    last_row_offset = std::exchange(offset, offset + row.GetBytes().size());
  }
  for (size_t column = 0; column < kStringColumnCount; ++column) {
    if (column != kLocationColumn) EncodeStrings(ColumnId(column));
  }
  EncodeLocations();
  for (size_t index = 0; index < numbers_.size(); ++index) EncodeNumbers(index);
  rows_.erase(0, last_row_offset);
  pending_row_count_ = 0;
}

template <typename Comparison>
RunBatch Format2Encoder::FindRuns(Comparison is_equal) const {
  const ColumnValues* const rows = &GetPendingRow(0);
  uint64_t start_mask = rows != batch_.data() && is_equal(batch_.front(), rows[0]) ? 0 : 1;
  for (size_t index = 1; index < pending_row_count_; ++index) {
    start_mask |= uint64_t{!is_equal(rows[index - 1], rows[index])} << index;
  }
  return {pending_row_count_, start_mask};
}

[[gnu::flatten]] void Format2Encoder::EncodeStrings(ColumnId column) {
  const auto is_equal = [column](const ColumnValues& left, const ColumnValues& right) {
    return IsAbsent(left.strings[column]) == IsAbsent(right.strings[column]) &&
           AreTextsEqual(left.strings[column], right.strings[column]);
  };
  const StringColumnTraits traits = kStringColumnTraits[column];
  const RunBatch runs = traits.has_runs
                            ? FindRuns(is_equal)
                            : RunBatch{pending_row_count_, MakeBitMask(pending_row_count_)};
  std::array<std::string_view, RunBatch::kMaxRowCount> values;
  size_t count = 0;
  runs.VisitRunStarts(
      [&](size_t index) { values[count++] = GetPendingRow(index).strings[column]; });
  strings_[column].AddBatch(runs, {values.data(), count}, traits.has_suffixes);
}

// Only a shared location includes coordinates, since otherwise the number columns need fewer bytes.
// Removes the included coordinates from batch_.
[[gnu::flatten]] void Format2Encoder::EncodeLocations() {
  const bool may_include_coordinates = dictionary_ != nullptr && dictionary_->has_coordinates;
  const RunBatch runs = FindRuns([=](const ColumnValues& left, const ColumnValues& right) {
    return AreTextsEqual(left.strings[kLocationColumn], right.strings[kLocationColumn]) &&
           ((left.presence_mask ^ right.presence_mask) & Location::kStringBits) == 0 &&
           (!may_include_coordinates || (left.number_bits[0] == right.number_bits[0] &&
                                         left.number_bits[1] == right.number_bits[1]));
  });

  char* output =
      location_buffer_.Reserve(kLeadingPaddingSize + 2 * rows_.size()) + kLeadingPaddingSize;
  location_keys_.clear();
  runs.VisitRunStarts([&](size_t index) {
    const std::string_view value =
        GetPendingRow(index).EncodeLocation(may_include_coordinates, output);
    location_keys_.emplace_back(MakeWholePattern(value));
    output += value.size();
  });
  const PatternTable* const shared =
      may_include_coordinates ? &dictionary_->columns[kLocationColumn] : nullptr;
  if (shared != nullptr) shared->PrefetchPatterns(location_keys_);
  StringColumnEncoder& column = strings_[kLocationColumn];
  column.AddRuns(runs);
  uint64_t shared_mask = 0;
  const PatternKey* next_key = location_keys_.data();
  runs.VisitRunStarts([&](size_t index) {
    const PatternKey& key = *next_key++;
    if (shared == nullptr) return column.AddValue(key);
    if (const std::optional<size_t> code = shared->FindPattern(key)) {
      shared_mask |= uint64_t{1} << index;
      return column.AddSharedCode(*code);
    }
    column.AddValue(PatternKey(MakeWholePattern(
        GetPendingRow(index).EncodeLocation(/*includes_coordinates=*/false, output))));
  });

  const size_t first_pending_index = batch_.size() - pending_row_count_;
  for (size_t index = 0; index < batch_.size(); ++index) {
    const uint64_t bit =
        index < first_pending_index ? 0 : uint64_t{1} << (index - first_pending_index);
    if (runs.start_mask & bit) location_has_coordinates_ = (shared_mask & bit) != 0;
    if (location_has_coordinates_)
      std::fill_n(batch_[index].number_bits.begin(), Location::kCoordinateCount, std::nullopt);
  }
}

void Format2Encoder::EncodeNumbers(size_t field_index) {
  const RunBatch runs = FindRuns([=](const ColumnValues& left, const ColumnValues& right) {
    return left.number_bits[field_index] == right.number_bits[field_index];
  });
  std::array<std::optional<uint64_t>, RunBatch::kMaxRowCount> values;
  size_t count = 0;
  runs.VisitRunStarts(
      [&](size_t index) { values[count++] = GetPendingRow(index).number_bits[field_index]; });
  numbers_[field_index].AddBatch(runs, {values.data(), count});
}

size_t Format2Encoder::GetTextSize() const {
  size_t size = 0;
  for (const StringColumnEncoder& column : strings_) size += column.GetTextSize();
  return size;
}

bool Format2Encoder::IsFull() const {
  if (pending_row_count_ > 0) return false;
  size_t cost = 2 * GetTextSize();
  for (const StringColumnEncoder& column : strings_) cost += column.GetSuffixByteCount();
  return cost >= kMaxBlockCost;
}

EncodedBlock Format2Encoder::FinishBlock(Compression compression) {
  if (pending_row_count_ > 0) EncodePendingRows();
  rows_.clear();
  const std::span<const uint64_t> lengths = strings_[kShipmentIdColumn].ListRunLengths();
  shipment_lengths_.assign(lengths.begin(), lengths.end());

  block_.clear();
  AppendValue(block_,
              Format2BlockHeader{uint16_t(stamps_.times.size()), Format2BlockHeader::kMarker,
                                 dictionary_ == nullptr ? 0 : dictionary_->id});
  AppendColumns(compression);
  block_.append(kPaddingSize, '\0');
  stamps_.Clear();
  return {block_, MeasureBlockPrefixes(block_)};
}

void Format2Encoder::AppendColumns(Compression compression) {
  const StampCurves curves = dictionary_ == nullptr ? StampCurves() : dictionary_->curves;
  for (const ColumnId column : kStoredColumns) {
    column_.clear();
    if (column < kStringColumnCount) {
      // A duplicate check mostly reads only the shipment ids and the times.
      strings_[column].FinishColumn(column == kShipmentIdColumn ? Compression::kNone : compression,
                                    column_);
    } else if (column <= kWeightColumn) {
      numbers_[column - kLatitudeColumn].FinishColumn(column_);
    } else if (column == kTimeColumn) {
      AppendDeltaColumn(stamps_.times, shipment_lengths_, column_);
    } else if (column == kCommitVersionColumn) {
      stamps_.AppendCommitVersions(curves.commit_version, shipment_lengths_, column_);
    } else {
      stamps_.AppendOrderVersions(curves.order_tick, column_);
    }
    AppendVarint(block_, column_.size());
    block_.append(column_);
  }
}

}  // namespace waybill
