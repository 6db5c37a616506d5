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
template <typename... Characters>
size_t FindAnyByte(std::string_view text, size_t offset, Characters... characters) {
  for (; offset + kSearchBlockSize <= text.size(); offset += kSearchBlockSize) {
    if (const uint32_t mask = MatchBytes(text.data() + offset, characters...)) {
      return offset + std::countr_zero(mask);
    }
  }
  while (offset < text.size() && ((text[offset] != characters) && ...)) ++offset;
  return offset;
}

}  // namespace waybill
