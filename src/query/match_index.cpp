#include "query/match_index.h"

#include <algorithm>

namespace waybill {
namespace {

size_t GetCachedSize(const MatchIndex& index) {
  constexpr size_t kEntryOverheadBytes = 320;
  return kEntryOverheadBytes + index.positions.capacity() * sizeof(ScanPosition);
}

}  // namespace

void PositionCollector::AddPosition(ScanPosition position) {
  has_first_ |= position == first_;
  if (position <= first_ || position > last_) return;
  if (!positions_.empty() && positions_.back() == position) return;
  positions_.push_back(position);
  if (positions_.size() >= 2 * capacity_) TrimPositions();
}

void PositionCollector::TrimPositions() {
  if (positions_.size() < capacity_) return;
  std::ranges::nth_element(positions_, positions_.begin() + ptrdiff_t(capacity_ - 1));
  positions_.resize(capacity_);
  LowerLast(positions_.back());
}

MatchIndex PositionCollector::TakeIndex() {
  TrimPositions();
  if (has_first_) positions_.push_back(first_);
  std::ranges::sort(positions_);
  positions_.erase(std::unique(positions_.begin(), positions_.end()), positions_.end());
  positions_.shrink_to_fit();
  return {first_, last_, std::move(positions_)};
}

std::shared_ptr<const MatchIndex> MatchIndexCache::FindIndex(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_key_.find(key);
  if (found == entries_by_key_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, found->second);
  return found->second->second;
}

void MatchIndexCache::StoreIndex(const Key& key, std::shared_ptr<const MatchIndex> index) {
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end()) {
    RemoveEntry(found->second);
  }
  byte_count_ += GetCachedSize(*index);
  entries_by_key_[key] = entries_.emplace(entries_.end(), key, std::move(index));
  while (byte_count_ > kMaxByteCount) RemoveEntry(entries_.begin());
}

void MatchIndexCache::RemoveEntry(std::list<Entry>::iterator entry) {
  byte_count_ -= GetCachedSize(*entry->second);
  entries_by_key_.erase(entry->first);
  entries_.erase(entry);
}

}  // namespace waybill
