#include "part/format2/pattern_table.h"

#include <bit>
#include <utility>

namespace waybill {
namespace {

// A collision costs a mispredicted branch, so the table is sparse.
constexpr size_t kMinSlotsPerPattern = 4;

}  // namespace

void PatternTable::Clear() {
  // The next block will have about as many patterns.
  slots_.assign(std::bit_ceil(kMinSlotsPerPattern * (GetPatternCount() + 8)), {});
  entries_.clear();
  offsets_.assign(1, 0);
  suffix_kinds_.clear();
  text_.assign(kLeadingPaddingSize, '\0');
}

size_t PatternTable::FillSlot(const PatternKey& key, Slot& slot) {
  const Pattern& pattern = key.pattern;
  const size_t index = GetPatternCount();
  slot = {key.hash, uint32_t(index)};
  entries_.push_back({key.words, uint32_t(pattern.prefix.size()), pattern.suffix_kind});
  text_.append(pattern.prefix);
  offsets_.push_back(uint32_t(GetText().size()));
  suffix_kinds_.push_back(pattern.suffix_kind);
  if (kMinSlotsPerPattern * index < slots_.size()) return index;

  const size_t mask = 4 * slots_.size() - 1;
  for (const Slot& old_slot : std::exchange(slots_, std::vector<Slot>(mask + 1))) {
    if (old_slot.IsEmpty()) continue;
    size_t slot_index = old_slot.hash & mask;
    while (!slots_[slot_index].IsEmpty()) slot_index = (slot_index + 1) & mask;
    slots_[slot_index] = old_slot;
  }
  return index;
}

}  // namespace waybill
