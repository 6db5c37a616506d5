// Format 2 stores a string as a pattern and a packed suffix. The pattern is the rest of the text
// and the kind of the suffix, so "Lane 07" and "Lane 12" share one, and so do all random UUIDs.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

#include "part/format2/packed_integers.h"

namespace waybill {

inline constexpr size_t kMaxSuffixDigits = 16;
inline constexpr size_t kHexGroupSize = 16;
inline constexpr size_t kMaxHexGroups = 4;
inline constexpr size_t kUuidSize = 36;

// The values are stored. Any other value reads as kNoSuffix.
enum SuffixKind : uint8_t {
  kAbsentValue = 0,
  kNoSuffix = 1,
  kFirstDecimalSuffix = 2,  // One digit. Each of the next kinds has one more.
  kRandomUuidSuffix = kFirstDecimalSuffix + kMaxSuffixDigits,  // Version 4, in lower case.
  kLowerCaseUuidSuffix,
  kUpperCaseUuidSuffix,
  kFirstHexSuffix,  // One group of lower-case digits. Each of the next kinds has one more.
};

struct SuffixSize {
  uint16_t character_count = 0;
  uint16_t bit_count = 0;
};

// By SuffixKind.
inline constexpr auto kSuffixSizes = [] {
  std::array<SuffixSize, 256> sizes{};
  uint64_t max_value = 0;
  for (size_t count = 1; count <= kMaxSuffixDigits; ++count) {
    max_value = 10 * max_value + 9;
    sizes[kFirstDecimalSuffix + count - 1] = {uint16_t(count), uint16_t(std::bit_width(max_value))};
  }
  sizes[kRandomUuidSuffix] = {kUuidSize, 122};
  sizes[kLowerCaseUuidSuffix] = sizes[kUpperCaseUuidSuffix] = {kUuidSize, 128};
  for (size_t count = 1; count <= kMaxHexGroups; ++count) {
    sizes[kFirstHexSuffix + count - 1] = {uint16_t(kHexGroupSize * count), uint16_t(64 * count)};
  }
  return sizes;
}();

struct Pattern {
  std::string_view prefix;
  SuffixKind suffix_kind = kAbsentValue;

  // The pattern that holds all of value. A null data pointer is an absent value.
  static Pattern FromWholeValue(std::string_view value) {
    return {value, value.data() == nullptr ? kAbsentValue : kNoSuffix};
  }
};

class SuffixWriter {
 public:
  // Appends the bits of the suffix of value, if it has one. The result borrows from value, which
  // must have leading padding (text_words.h).
  Pattern AppendSuffix(std::string_view value);

  size_t GetBitCount() const { return writer_.GetBitCount(); }
  std::string_view GetBytes() const { return {buffer_.data(), writer_.GetByteCount()}; }
  void Clear() { writer_ = {}; }

 private:
  // Each returns kNoSuffix, and appends nothing, unless value ends with such a suffix.
  SuffixKind AppendUuid(std::string_view value);
  SuffixKind AppendHexOrDecimal(std::string_view value);
  void AppendWord(uint64_t word, size_t width);

  std::string buffer_;
  BitWriter writer_;
};

// Writes the characters of the suffix at bit_offset in bits. Both buffers are padded.
void StoreSuffix(SuffixKind kind, const char* bits, size_t bit_offset, char* output);

}  // namespace waybill
