// Searches for any of several bytes, a vector at a time. memchr takes only one byte.
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "common/bytes.h"

namespace waybill {

inline constexpr size_t kSearchBlockSize = 16;

// Bit i of the result is set if block[i] is one of characters. Reads kSearchBlockSize bytes.
template <typename... Characters>
uint32_t MatchBytes(const char* block, Characters... characters) {
  using Bytes = char __attribute__((vector_size(kSearchBlockSize)));
  using Bits = bool __attribute__((ext_vector_type(kSearchBlockSize)));
  const auto bytes = LoadValue<Bytes>(block);
  return std::bit_cast<uint16_t>(__builtin_convertvector(((bytes == characters) | ...), Bits));
}

// Returns the index of the first of characters at or after offset, or text.size().
// A higher kBlockCount, up to 4, suits a distant match.
template <size_t kBlockCount = 1, typename... Characters>
size_t FindAnyByte(std::string_view text, size_t offset, Characters... characters) {
  constexpr size_t kStride = kBlockCount * kSearchBlockSize;
  for (; offset + kStride <= text.size(); offset += kStride) {
    uint64_t mask = 0;
    for (size_t shift = 0; shift < kStride; shift += kSearchBlockSize) {
      mask |= uint64_t{MatchBytes(text.data() + offset + shift, characters...)} << shift;
    }
    if (mask != 0) return offset + std::countr_zero(mask);
  }
  while (offset < text.size() && ((text[offset] != characters) && ...)) ++offset;
  return offset;
}

}  // namespace waybill
