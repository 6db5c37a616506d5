// Numbered patterns, for the dictionary of a part and for those of its blocks.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "part/format2/string_suffix.h"
#include "part/format2/text_words.h"

namespace waybill {

// Borrows its arrays.
struct PatternList {
  size_t pattern_count = 0;
  const char* offsets = nullptr;  // pattern_count + 1 unaligned u32 offsets in text.
  const uint8_t* suffix_kinds = nullptr;
  const char* text = nullptr;

  uint32_t GetOffset(size_t index) const {
    return LoadValue<uint32_t>(offsets + index * sizeof(uint32_t));
  }
  Pattern GetPattern(size_t index) const {
    return {{text + GetOffset(index), text + GetOffset(index + 1)},
            SuffixKind(suffix_kinds[index])};
  }
};

// One hash serves the lookups in the part's table and in the block's. The prefix must have
// leading padding.
inline uint32_t HashPattern(const Pattern& pattern) {
  return uint32_t(HashText(pattern.prefix)) + pattern.suffix_kind;
}

// Numbers distinct patterns from 0, in the order of their insertion. It copies them.
class PatternTable {
 public:
  PatternTable() { Clear(); }

  std::optional<size_t> FindPattern(const Pattern& pattern, uint32_t hash) const {
    const Slot& slot = slots_[FindSlot(pattern, hash)];
    return slot.IsEmpty() ? std::nullopt : std::optional<size_t>(slot.index);
  }
  // Returns the index of pattern, after inserting it if it is new.
  size_t InsertPattern(const Pattern& pattern, uint32_t hash) {
    Slot& slot = slots_[FindSlot(pattern, hash)];
    return slot.IsEmpty() ? FillSlot(pattern, hash, slot) : slot.index;
  }
  void Clear();

  size_t GetPatternCount() const { return suffix_kinds_.size(); }
  std::string_view GetText() const {
    return {text_.data() + kLeadingPaddingSize, text_.size() - kLeadingPaddingSize};
  }
  // The result is valid until the table changes.
  PatternList GetList() const {
    return {GetPatternCount(), reinterpret_cast<const char*>(offsets_.data()), suffix_kinds_.data(),
            GetText().data()};
  }

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t index = UINT32_MAX;

    bool IsEmpty() const { return index == UINT32_MAX; }
  };

  bool HasPattern(size_t index, const Pattern& pattern) const {
    const Pattern stored = GetList().GetPattern(index);
    return stored.suffix_kind == pattern.suffix_kind &&
           AreTextsEqual(stored.prefix, pattern.prefix);
  }
  size_t FindSlot(const Pattern& pattern, uint32_t hash) const {
    const size_t mask = slots_.size() - 1;
    for (size_t slot_index = hash & mask;; slot_index = (slot_index + 1) & mask) {
      const Slot& slot = slots_[slot_index];
      if (slot.IsEmpty() || (slot.hash == hash && HasPattern(slot.index, pattern))) {
        return slot_index;
      }
    }
  }
  size_t FillSlot(const Pattern& pattern, uint32_t hash, Slot& slot);

  std::vector<Slot> slots_;
  std::vector<uint32_t> offsets_;
  std::vector<uint8_t> suffix_kinds_;
  std::string text_;
};

}  // namespace waybill
