// Format 2 stores a string as a pattern and a packed suffix. The pattern is the rest of the text
// and the kind of the suffix, so "Lane 07" and "Lane 12" share one, and so do all random UUIDs.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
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
};

struct PackedSuffix {
  std::array<uint64_t, kMaxHexGroups> words;
};

// Returns the pattern that holds all of value. A null data pointer is an absent value.
inline Pattern MakeWholePattern(std::string_view value) {
  return {value, value.data() == nullptr ? kAbsentValue : kNoSuffix};
}

// The result borrows from value, which must have leading padding (text_words.h).
Pattern SplitSuffix(std::string_view value, PackedSuffix& suffix);

// Appends each pattern's suffix to the bits in buffer, which must have space for all of suffixes.
void StoreSuffixBits(std::span<const Pattern> patterns, const PackedSuffix* suffixes,
                     BitWriter& writer, char* buffer);

// Writes the characters of the suffix at bit_offset in bits. Both buffers are padded.
void StoreSuffix(SuffixKind kind, const char* bits, size_t bit_offset, char* output);

}  // namespace waybill
