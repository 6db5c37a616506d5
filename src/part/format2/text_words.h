// Compares and hashes short text without a branch on its size. The sizes of a column's values are
// unpredictable, and so are the branches of memcmp and XXH3.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "common/bytes.h"

namespace waybill {

// The text that an encoder receives follows this many readable bytes, as each field of a row does.
inline constexpr size_t kLeadingPaddingSize = 16;

// The first and the last 16 bytes of a text, with zeros in place of any bytes before its start.
class TextWords {
 public:
  static constexpr size_t kMaxCoveredSize = 2 * kLeadingPaddingSize;

  // text has leading padding, or a null data pointer.
  explicit TextWords(std::string_view text) {
    if (text.data() == nullptr) return;
    static constexpr std::array<uint64_t, 4> kMasks = {0, 0, UINT64_MAX, UINT64_MAX};
    const size_t head_size = std::min(text.size(), kLeadingPaddingSize);
    const char* const mask = reinterpret_cast<const char*>(kMasks.data()) + head_size;
#pragma unroll
    for (size_t index = 0; index < words_.size(); ++index) {
      const char* const end = text.data() + (index < 2 ? head_size : text.size());
      const size_t offset = index % 2 * sizeof(uint64_t);
      words_[index] = LoadValue<uint64_t>(end - kLeadingPaddingSize + offset) &
                      LoadValue<uint64_t>(mask + offset);
    }
  }

  uint64_t ComputeHash() const {
    const auto mix = [](uint64_t left, uint64_t right) {
      const auto product = static_cast<unsigned __int128>(left) * right;
      return uint64_t(product) ^ uint64_t(product >> 64);
    };
    return mix(mix(words_[0] ^ 0x9e37'79b9'7f4a'7c15, words_[1] ^ 0xc2b2'ae3d'27d4'eb4f) ^
                   mix(words_[2] ^ 0x85eb'ca77'c2b2'ae63, words_[3] ^ 0xd6e8'feb8'6659'fd93),
               0x9e37'79b9'7f4a'7c15);
  }

  bool operator==(const TextWords& other) const {
    uint64_t difference = 0;
#pragma unroll
    for (size_t index = 0; index < words_.size(); ++index)
      difference |= words_[index] ^ other.words_[index];
    return difference == 0;
  }

 private:
  std::array<uint64_t, 4> words_{};
};

// The arguments are as for TextWords.
inline bool AreTextsEqual(std::string_view left, std::string_view right) {
  const bool may_be_equal = (TextWords(left) == TextWords(right)) && left.size() == right.size();
  return may_be_equal && (left.size() <= TextWords::kMaxCoveredSize || left == right);
}

}  // namespace waybill
