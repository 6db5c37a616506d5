// Bit-packed arrays of integers with random access, of which every column of format 2 is made.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/bytes.h"

namespace waybill {

// Readers load whole words and copy in steps of this size, so every block, dictionary and buffer
// is followed by this many readable bytes.
inline constexpr size_t kPaddingSize = 32;
// The most bits that one unaligned load yields at any bit offset.
inline constexpr size_t kMaxBitFieldWidth = 56;

constexpr uint64_t MakeBitMask(size_t width) {
  return width >= 64 ? UINT64_MAX : (uint64_t{1} << width) - 1;
}

inline uint64_t LoadBits(const char* data, size_t bit_offset, size_t width) {
  return LoadValue<uint64_t>(data + bit_offset / 8) >> bit_offset % 8 & MakeBitMask(width);
}

// Writes bit fields, least significant bit first.
class BitWriter {
 public:
  // buffer holds the earlier fields, and has 8 writable bytes after them. value must fit in width.
  void StoreBits(char* buffer, uint64_t value, size_t width) {
    const size_t pending_width = bit_count_ % 8;
    const uint64_t word = pending_bits_ | value << pending_width;
    char* const destination = buffer + bit_count_ / 8;
    pending_bits_ = word >> ((pending_width + width) & ~size_t{7});
    bit_count_ += width;
    StoreValue(destination, word);
  }
  size_t GetBitCount() const { return bit_count_; }
  size_t GetByteCount() const { return (bit_count_ + 7) / 8; }

 private:
  uint64_t pending_bits_ = 0;
  size_t bit_count_ = 0;
};

// Stores each value minus the smallest, in the width that takes the fewest bytes. The high bits of
// wider values are stored as exceptions. The count is not stored, and is at most 65,535.
void AppendPackedIntegers(std::span<const uint64_t> values, std::string& output);

class PackedIntegers {
 public:
  // Returns false if the array is malformed. The reader's bytes must be padded.
  bool Parse(ByteReader& reader, size_t value_count);

  // Writes the values from begin to end, exclusive, truncated to Value.
  template <typename Value>
  void DecodeRange(size_t begin, size_t end, Value* output) const;

  uint64_t GetValue(size_t index) const {
    uint64_t value = 0;
    DecodeRange(index, index + 1, &value);
    return value;
  }

 private:
  uint64_t base_ = 0;
  size_t width_ = 0;
  const char* bits_ = nullptr;
  size_t high_part_size_ = 0;
  std::string_view exceptions_;
};

}  // namespace waybill
