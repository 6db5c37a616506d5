// Reads the two layouts of a block's payload, for Format1Decoder. Both readers have one interface:
// after SkipRows, a call of ReadPresenceMask and one of CopyCells read each row. A failure is
// sticky. Alternatively, VisitColumn calls visit(row_index, cell, size) for each present cell of
// one column, and returns false if the payload is malformed.
#pragma once

#include <array>
#include <bit>
#include <string_view>

#include "part/format1/block_dictionary.h"

namespace waybill {

inline constexpr size_t kColumnSizesSize = kColumnCount * sizeof(uint32_t) - kDictionarySizesSize;

// Only the elements for the dictionary columns are used.
using Dictionaries = std::array<Dictionary, kColumnCount>;

class ColumnPayloadReader {
 public:
  // Only CopyCells uses dictionaries, whose cells lie before block_end.
  ColumnPayloadReader(std::string_view payload, size_t row_count,
                      const Dictionaries* dictionaries = nullptr, const char* block_end = nullptr)
      : payload_end_(payload.data() + payload.size()),
        block_end_(block_end),
        dictionaries_(dictionaries) {
    ByteReader reader(payload);
    ByteReader size_reader(reader.ReadBytes(kColumnSizesSize));
    masks_ = reader.ReadBytes(row_count * sizeof(uint16_t)).data();
    for (size_t column = 0; column < kColumnCount; ++column) {
      if (IsDictionaryColumn(column)) continue;
      const std::string_view cells = reader.ReadBytes(size_reader.ReadValue<uint32_t>());
      cursors_[column] = cells.data();
      ends_[column] = cells.data() + cells.size();
    }
    has_failed_ = reader.HasFailed() || !reader.IsAtEnd();
  }

  bool HasFailed() const { return has_failed_; }
  bool IsAtEnd() const { return cursors_ == ends_; }

  void SkipRows(size_t row_count) {
    for (size_t row_index = 0; row_index < row_count; ++row_index) {
      const uint16_t presence_mask = ReadPresenceMask(row_index);
#pragma unroll
      for (size_t column = 0; column < kColumnCount; ++column) {
        if (IsDictionaryColumn(column)) continue;
        if (presence_mask >> column & 1) cursors_[column] += MeasureNextCell(column);
      }
    }
  }

  uint16_t ReadPresenceMask(size_t row_index) {
    const auto mask = LoadValue<uint16_t>(masks_ + row_index * sizeof(uint16_t));
    has_failed_ |= mask >> kColumnCount != 0;
    return mask;
  }

  // Returns the address after the copied cells, and may overwrite kShortCellSize bytes there.
  char* CopyCells(size_t row_index, uint16_t presence_mask, char* output) {
#pragma unroll
    for (size_t column = 0; column < kColumnCount; ++column) {
      const bool is_present = (presence_mask >> column & 1) != 0;
      std::string_view cell;
      if (IsDictionaryColumn(column)) {
        cell = (*dictionaries_)[column].GetCell(row_index);
        has_failed_ |= cell.empty() == is_present;
      } else if (is_present) {
        cell = {cursors_[column], MeasureNextCell(column)};
        cursors_[column] += cell.size();
      }
      if (cell.empty()) continue;
      const char* const end = IsDictionaryColumn(column) ? block_end_ : payload_end_;
      const size_t copy_size = IsNumberColumn(column) ? sizeof(double) : kShortCellSize;
      if (cell.size() <= copy_size && size_t(end - cell.data()) >= copy_size) [[likely]] {
        std::memcpy(output, cell.data(), copy_size);
      } else {
        std::memcpy(output, cell.data(), cell.size());
      }
      output += cell.size();
    }
    return output;
  }

  // column must not be a dictionary column.
  template <typename Visitor>
  bool VisitColumn(size_t column, size_t row_count, Visitor visit) const {
    if (has_failed_) return false;
    const char* const masks = masks_;
    const char* const end = ends_[column];
    const char* cell = cursors_[column];
    for (size_t row_index = 0; row_index < row_count; ++row_index) {
      if ((LoadValue<uint16_t>(masks + row_index * sizeof(uint16_t)) >> column & 1) == 0) continue;
      const size_t size = MeasureCell(column, cell, end);
      if (size == 0) return false;
      visit(row_index, cell, size);
      cell += size;
    }
    return cell == end;
  }

 private:
  size_t MeasureNextCell(size_t column) {
    const size_t size = MeasureCell(column, cursors_[column], ends_[column]);
    if (size == 0) [[unlikely]]
      has_failed_ = true;
    return size;
  }

  const char* payload_end_;
  const char* block_end_;
  const Dictionaries* dictionaries_;
  const char* masks_;
  std::array<const char*, kColumnCount> cursors_{};
  std::array<const char*, kColumnCount> ends_{};
  bool has_failed_;
};

class RowPayloadReader {
 public:
  RowPayloadReader(std::string_view payload, size_t row_count) {
    ByteReader reader(payload);
    end_offsets_ = reader.ReadBytes(row_count * sizeof(uint32_t));
    records_ = reader.GetRemaining();
    has_failed_ = reader.HasFailed();
  }

  bool HasFailed() const { return has_failed_; }
  bool IsAtEnd() const { return offset_ == records_.size(); }

  void SkipRows(size_t row_count) {
    if (row_count > 0) offset_ = GetEndOffset(row_count - 1);
  }

  uint16_t ReadPresenceMask(size_t row_index) {
    const size_t end_offset = GetEndOffset(row_index);
    if (end_offset > records_.size() || end_offset < offset_ + sizeof(uint16_t)) {
      has_failed_ = true;
      cells_ = records_.substr(0, 0);
      return 0;
    }
    const auto mask = LoadValue<uint16_t>(records_.data() + offset_);
    has_failed_ |= mask >> kColumnCount != 0;
    cells_ = {records_.data() + offset_ + sizeof mask, records_.data() + end_offset};
    offset_ = end_offset;
    return mask;
  }

  // Returns the address after the copied cells.
  char* CopyCells(size_t /*row_index*/, uint16_t presence_mask, char* output) {
    const char* cell = cells_.data();
    const char* const end = cell + cells_.size();
    bool is_malformed = false;
#pragma unroll
    for (size_t column = 0; column < kColumnCount; ++column) {
      if ((presence_mask >> column & 1) == 0) continue;
      const size_t size = MeasureCell(column, cell, end);
      is_malformed |= size == 0;
      cell += size;
    }
    has_failed_ |= is_malformed || cell != end;
    std::memcpy(output, cells_.data(), cells_.size());
    return output + cells_.size();
  }

  template <typename Visitor>
  bool VisitColumn(size_t column, size_t row_count, Visitor visit) {
    for (size_t row_index = 0; row_index < row_count && !has_failed_; ++row_index) {
      const uint16_t presence_mask = ReadPresenceMask(row_index);
      if ((presence_mask >> column & 1) == 0) continue;
      const char* cell = cells_.data();
      size_t size = 0;
      for (size_t index = 0; index <= column; ++index) {
        if ((presence_mask >> index & 1) == 0) continue;
        cell += size;
        size = MeasureCell(index, cell, cells_.data() + cells_.size());
        if (size == 0) return false;
      }
      visit(row_index, cell, size);
    }
    return !has_failed_;
  }

 private:
  size_t GetEndOffset(size_t row_index) const {
    return LoadValue<uint32_t>(end_offsets_.data() + row_index * sizeof(uint32_t));
  }

  std::string_view end_offsets_;
  std::string_view records_;
  size_t offset_ = 0;       // Of the next record.
  std::string_view cells_;  // Of the current record.
  bool has_failed_;
};

}  // namespace waybill
