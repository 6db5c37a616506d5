// Numbered patterns, for the dictionary of a part and for those of its blocks.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/hash.h"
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

// A pattern, prepared for the lookups in the part's table and in the block's. The prefix must have
// leading padding.
struct PatternKey {
  explicit PatternKey(const Pattern& source)
      : pattern(source),
        words(source.prefix),
        hash(uint32_t(source.prefix.size() <= TextWords::kMaxCoveredSize
                          ? words.ComputeHash()
                          : ComputeChecksum(source.prefix)) +
             source.suffix_kind) {}

  Pattern pattern;
  TextWords words;
  uint32_t hash;
};

// Numbers distinct patterns from 0, in the order of their insertion. It copies them.
class PatternTable {
 public:
  PatternTable() { Clear(); }

  std::optional<size_t> FindPattern(const PatternKey& key) const {
    const Slot& slot = slots_[FindSlot(key)];
    return slot.IsEmpty() ? std::nullopt : std::optional<size_t>(slot.index);
  }
  // The table of a part exceeds the processor's first cache. This overlaps the misses of keys.
  void PrefetchPatterns(std::span<const PatternKey> keys) const {
    const size_t mask = slots_.size() - 1;
    for (const PatternKey& key : keys) __builtin_prefetch(&slots_[key.hash & mask]);
    for (const PatternKey& key : keys) {
      const size_t index = std::min<size_t>(slots_[key.hash & mask].index, entries_.size());
      __builtin_prefetch(entries_.data() + index);
    }
  }
  // Returns the index of pattern, after inserting it if it is new.
  size_t InsertPattern(const PatternKey& key) {
    Slot& slot = slots_[FindSlot(key)];
    return slot.IsEmpty() ? FillSlot(key, slot) : slot.index;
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

  // Decides a comparison with a short pattern in one cache line.
  struct Entry {
    TextWords words;
    uint32_t size = 0;
    SuffixKind suffix_kind = kAbsentValue;
  };

  bool HasPattern(size_t index, const PatternKey& key) const {
    const Entry& entry = entries_[index];
    const std::string_view prefix = key.pattern.prefix;
    return entry.words == key.words && entry.size == prefix.size() &&
           entry.suffix_kind == key.pattern.suffix_kind &&
           (entry.size <= TextWords::kMaxCoveredSize ||
            GetList().GetPattern(index).prefix == prefix);
  }
  [[gnu::always_inline]] size_t FindSlot(const PatternKey& key) const {
    const size_t mask = slots_.size() - 1;
    for (size_t slot_index = key.hash & mask;; slot_index = (slot_index + 1) & mask) {
      const Slot& slot = slots_[slot_index];
      if (slot.IsEmpty() || (slot.hash == key.hash && HasPattern(slot.index, key)))
        return slot_index;
    }
  }
  size_t FillSlot(const PatternKey& key, Slot& slot);

  std::vector<Slot> slots_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> offsets_;
  std::vector<uint8_t> suffix_kinds_;
  std::string text_;
};

}  // namespace waybill
