#include "part/format2/string_suffix.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;
constexpr uint64_t kLowNibbles = 0x0f * kEachByte;
constexpr size_t kHalfWordWidth = 32;
constexpr size_t kDigitsPerWord = 8;
constexpr uint64_t kWordRadix = 100'000'000;

// Rotations that move the version and the variant of a UUID to the top of its two words.
constexpr int kVersionRotation = 40;
constexpr int kVariantRotation = 4;
// The widths of the two words of a random UUID without them, and the bits above those widths.
constexpr std::array<size_t, 2> kRandomUuidWidths = {60, 62};
constexpr std::array<uint64_t, 2> kRandomUuidMarkers = {4, 2};

// The characters of one group of hexadecimal digits.
struct HexText {
  uint64_t first = 0;
  uint64_t second = 0;

  bool operator==(const HexText&) const = default;
};

// Byte i of the result has digit i in its low half and digit i + 8 in its high half. The text is
// valid if FormatHex restores it.
uint64_t PackHex(HexText text) {
  const auto parse = [](uint64_t word) {
    return ((word & kLowNibbles) + 9 * (word >> 6 & kEachByte)) & kLowNibbles;
  };
  return parse(text.first) | parse(text.second) << 4;
}

HexText FormatHex(uint64_t word, char first_letter = 'a') {
  const auto format = [first_letter](uint64_t nibbles) {
    const uint64_t letter_flags = (nibbles + 6 * kEachByte) >> 4 & kEachByte;
    return nibbles + '0' * kEachByte + letter_flags * (first_letter - '9' - 1);
  };
  return {format(word & kLowNibbles), format(word >> 4 & kLowNibbles)};
}

// Reads and writes "xxxx-xxxx" without its hyphen.
uint64_t LoadHyphenatedWord(const char* text) {
  return LoadValue<uint32_t>(text) | uint64_t{LoadValue<uint32_t>(text + 5)} << kHalfWordWidth;
}

char* StoreHyphenatedWord(char* output, uint64_t word) {
  output = StoreValue(StoreValue(output, uint32_t(word)), '-');
  return StoreValue(output, uint32_t(word >> kHalfWordWidth));
}

uint64_t LoadWord(const char* bits, size_t bit_offset, size_t width) {
  return LoadBits(bits, bit_offset, kHalfWordWidth) |
         LoadBits(bits, bit_offset + kHalfWordWidth, width - kHalfWordWidth) << kHalfWordWidth;
}

void StoreUuid(SuffixKind kind, const char* bits, size_t bit_offset, char* output) {
  const auto load_word = [&](size_t index) {
    if (kind != kRandomUuidSuffix) return LoadWord(bits, bit_offset + 64 * index, 64);
    const size_t width = kRandomUuidWidths[index];
    return LoadWord(bits, bit_offset + kRandomUuidWidths[0] * index, width) |
           kRandomUuidMarkers[index] << width;
  };
  const char first_letter = kind == kUpperCaseUuidSuffix ? 'A' : 'a';
  const HexText left = FormatHex(std::rotl(load_word(0), kVersionRotation), first_letter);
  const HexText right = FormatHex(std::rotl(load_word(1), kVariantRotation), first_letter);
  output = StoreValue(StoreValue(output, left.first), '-');
  output = StoreValue(StoreHyphenatedWord(output, left.second), '-');
  StoreValue(StoreHyphenatedWord(output, right.first), right.second);
}

// Counts the decimal digits at the end of the 8 characters in word.
size_t CountTrailingDigits(uint64_t word) {
  word ^= '0' * kEachByte;
  const uint64_t non_digits =
      (((word & 0x7f * kEachByte) + (0x80 - 10) * kEachByte) | word) & 0x80 * kEachByte;
  return std::countl_zero(non_digits) / 8;
}

// Parses the last digit_count of the 8 characters in word. Each step joins adjacent numbers.
uint64_t ParseDigits(uint64_t word, size_t digit_count) {
  word &= kLowNibbles & ~MakeBitMask(64 - 8 * digit_count);
  word = (10 * word + (word >> 8)) & 0x00ff'00ff'00ff'00ff;
  word = (100 * word + (word >> 16)) & 0x0000'ffff'0000'ffff;
  return uint32_t(10'000 * word + (word >> 32));
}

// Returns the 8 digits of number. Each step halves every lane, dividing by a reciprocal.
uint64_t FormatDigits(uint64_t number) {
  uint64_t word = number / 10'000 | number % 10'000 << 32;
  const uint64_t hundreds = word * 10'486 >> 20 & 0x0000'007f'0000'007f;
  word = hundreds | (word - 100 * hundreds) << 16;
  const uint64_t tens = word * 103 >> 10 & 0x000f'000f'000f'000f;
  return (tens | (word - 10 * tens) << 8) + '0' * kEachByte;
}

void StoreDecimal(uint64_t number, size_t digit_count, char* output) {
  if (digit_count <= kDigitsPerWord) {
    StoreValue(output, FormatDigits(number) >> 8 * (kDigitsPerWord - digit_count));
    return;
  }
  StoreValue(output, FormatDigits(number / kWordRadix) >> 8 * (2 * kDigitsPerWord - digit_count));
  StoreValue(output + digit_count - kDigitsPerWord, FormatDigits(number % kWordRadix));
}

// This and PackHexOrDecimal return kNoSuffix unless value ends with such a suffix.
SuffixKind PackUuid(std::string_view value, PackedSuffix& suffix) {
  if (value.size() < kUuidSize) return kNoSuffix;
  const char* const text = value.data() + value.size() - kUuidSize;
  if (text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-') return kNoSuffix;
  const HexText left{LoadValue<uint64_t>(text), LoadHyphenatedWord(text + 9)};
  const HexText right{LoadHyphenatedWord(text + 19), LoadValue<uint64_t>(text + 28)};
  const auto has_case = [&](char first_letter) {
    return FormatHex(PackHex(left), first_letter) == left &&
           FormatHex(PackHex(right), first_letter) == right;
  };
  const bool is_lower_case = has_case('a');
  if (!is_lower_case && !has_case('A')) return kNoSuffix;

  suffix.words[0] = std::rotr(PackHex(left), kVersionRotation);
  suffix.words[1] = std::rotr(PackHex(right), kVariantRotation);
  if (!is_lower_case) return kUpperCaseUuidSuffix;
  const bool is_random = suffix.words[0] >> kRandomUuidWidths[0] == kRandomUuidMarkers[0] &&
                         suffix.words[1] >> kRandomUuidWidths[1] == kRandomUuidMarkers[1];
  return is_random ? kRandomUuidSuffix : kLowerCaseUuidSuffix;
}

SuffixKind PackHexOrDecimal(std::string_view value, PackedSuffix& suffix) {
  const char* const end = value.data() + value.size();
  const auto load_group = [end](size_t number) {
    return LoadValue<HexText>(end - number * kHexGroupSize);
  };
  size_t group_count = 0;
  uint64_t letter_bits = 0;
  for (; group_count < std::min(kMaxHexGroups, value.size() / kHexGroupSize); ++group_count) {
    const HexText text = load_group(group_count + 1);
    if (FormatHex(PackHex(text)) != text) break;
    letter_bits |= (text.first | text.second) & 0x40 * kEachByte;
  }
  if (letter_bits != 0) {
    for (size_t index = 0; index < group_count; ++index)
      suffix.words[index] = PackHex(load_group(group_count - index));
    return SuffixKind(kFirstHexSuffix + group_count - 1);
  }

  const auto [high_word, low_word] = load_group(1);
  const size_t low_count = std::min(CountTrailingDigits(low_word), value.size());
  const size_t high_count = std::min(CountTrailingDigits(high_word), value.size() - low_count) *
                            (low_count / kDigitsPerWord);
  suffix.words[0] =
      ParseDigits(high_word, high_count) * kWordRadix + ParseDigits(low_word, low_count);
  static_assert(kFirstDecimalSuffix - 1 == kNoSuffix, "zero digits need no branch");
  return SuffixKind(kFirstDecimalSuffix + low_count + high_count - 1);
}

}  // namespace

[[gnu::flatten]] Pattern SplitSuffix(std::string_view value, PackedSuffix& suffix) {
  suffix.words[0] = 0;
  if (value.empty()) return MakeWholePattern(value);
  SuffixKind kind = PackUuid(value, suffix);
  if (kind == kNoSuffix) kind = PackHexOrDecimal(value, suffix);
  value.remove_suffix(kSuffixSizes[kind].character_count);
  return {value, kind};
}

void StoreSuffixBits(std::span<const Pattern> patterns, const PackedSuffix* suffixes,
                     BitWriter& writer, char* buffer) {
  BitWriter local_writer = writer;  // Stays in registers across the stores.
  for (size_t index = 0; index < patterns.size(); ++index) {
    const SuffixKind kind = patterns[index].suffix_kind;
    const size_t bit_count = kSuffixSizes[kind].bit_count;
    if (kind < kRandomUuidSuffix) {
      local_writer.StoreBits(buffer, suffixes[index].words[0], bit_count);
      continue;
    }
    for (size_t word_index = 0; 64 * word_index < bit_count; ++word_index) {
      const size_t width = kind == kRandomUuidSuffix ? kRandomUuidWidths[word_index] : 64;
      const uint64_t word = suffixes[index].words[word_index] & MakeBitMask(width);
      local_writer.StoreBits(buffer, uint32_t(word), kHalfWordWidth);
      local_writer.StoreBits(buffer, word >> kHalfWordWidth, width - kHalfWordWidth);
    }
  }
  writer = local_writer;
}

void StoreSuffix(SuffixKind kind, const char* bits, size_t bit_offset, char* output) {
  const SuffixSize size = kSuffixSizes[kind];
  if (kind < kRandomUuidSuffix) {
    StoreDecimal(LoadBits(bits, bit_offset, size.bit_count), size.character_count, output);
  } else if (kind < kFirstHexSuffix) {
    StoreUuid(kind, bits, bit_offset, output);
  } else {
    for (size_t offset = 0; offset < size.bit_count; offset += 64) {
      output = StoreValue(output, FormatHex(LoadWord(bits, bit_offset + offset, 64)));
    }
  }
}

}  // namespace waybill
