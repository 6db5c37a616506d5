// The dictionary columns of a block in the column layout. They hold the fields that queries filter
// and group by, whose values repeat. They are not compressed, so a scan of them decompresses
// nothing and handles each distinct value once. See journal/queries.md.
#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "part/cell.h"
#include "part/part_format.h"

namespace waybill {

// status, carrier, customer_id, facility, city, country and weight_kg.
inline constexpr uint16_t kDictionaryColumnMask = 0b0100'0111'1110;
inline constexpr size_t kDictionarySizesSize =
    std::popcount(kDictionaryColumnMask) * sizeof(uint32_t);

constexpr bool IsDictionaryColumn(size_t column) {
  return (kDictionaryColumnMask >> column & 1) != 0;
}

// Numbers the distinct cells of one column from 1, and stores each once.
class DictionaryEncoder {
 public:
  // The cells go to output, which needs kShortCellSize bytes of padding.
  explicit DictionaryEncoder(char* output) : output_(output) {}

  // cell must have kShortCellSize readable bytes, and outlive the encoder. At most
  // kMaxFormat1BlockRows cells may be added. Returns the cell's code.
  uint8_t AddCell(std::string_view cell);
  char* GetOutputEnd() const { return output_; }

 private:
  static constexpr int kSlotBits = 9;

  // Up to 16 bytes, the two words and the size determine a cell.
  struct Entry {
    uint64_t head;
    uint64_t tail;
    const char* data;
    size_t size;
  };

  char* output_;
  uint8_t entry_count_ = 0;
  std::array<uint8_t, 1 << kSlotBits> codes_by_slot_{};
  std::array<Entry, kMaxFormat1BlockRows + 1> entries_;  // By code.
};

struct Dictionary {
  // By code, with their size prefixes. Code 0 is an absent value, and has an empty cell.
  std::vector<std::string_view> cells;
  std::span<const uint8_t> codes;  // By row.

  std::string_view GetCell(size_t row_index) const { return cells[codes[row_index]]; }
};

// Parses one column of a block's dictionaries. Returns false if it is malformed.
bool ParseDictionary(std::string_view dictionaries, size_t column, size_t row_count,
                     Dictionary& output);

inline uint8_t DictionaryEncoder::AddCell(std::string_view cell) {
  constexpr size_t kWordSize = sizeof(uint64_t);
  const bool is_short = cell.size() < kWordSize;
  const uint64_t head = LoadValue<uint64_t>(cell.data())
                        << (is_short ? 8 * (kWordSize - cell.size()) : 0);
  const uint64_t tail = is_short ? 0 : LoadValue<uint64_t>(cell.data() + cell.size() - kWordSize);
  constexpr uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
  size_t slot = (std::rotl(head * kMultiplier, 32) ^ tail) * kMultiplier >> (64 - kSlotBits);
  for (; codes_by_slot_[slot] != 0; slot = (slot + 1) % codes_by_slot_.size()) {
    const Entry& entry = entries_[codes_by_slot_[slot]];
    if (entry.head == head && entry.tail == tail && entry.size == cell.size() &&
        (cell.size() <= 2 * kWordSize || cell == std::string_view(entry.data, entry.size))) {
      return codes_by_slot_[slot];
    }
  }
  codes_by_slot_[slot] = ++entry_count_;
  entries_[entry_count_] = {head, tail, cell.data(), cell.size()};
  output_ = CopyPaddedCell(cell, output_);
  return entry_count_;
}

}  // namespace waybill
