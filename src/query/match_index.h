// A part is sorted by shipment, so finding its next rows by time takes a pass over all of it. A
// match index keeps what such a pass found beyond the current page, so that the next pages need
// none. Parts are immutable, so an index is never stale. See journal/queries.md.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "query/scan_order.h"

namespace waybill {

// The position of every row of one part, from first to last, that a filter accepts.
struct MatchIndex {
  ScanPosition first;
  ScanPosition last;
  std::vector<ScanPosition> positions;  // Sorted and distinct.
};

// Finds the smallest positions from first to last: first itself, and up to capacity later ones.
class PositionCollector {
 public:
  PositionCollector(ScanPosition first, ScanPosition last, size_t capacity)
      : first_(first), last_(last), capacity_(capacity) {}

  void AddPosition(ScanPosition position);
  // Lowers GetLast() as far as the added positions allow.
  void TrimPositions();
  void LowerLast(ScanPosition last) { last_ = std::min(last_, last); }

  ScanPosition GetFirst() const { return first_; }
  ScanPosition GetLast() const { return last_; }
  size_t GetMemoryBytes() const { return positions_.capacity() * sizeof(ScanPosition); }
  MatchIndex TakeIndex();

 private:
  ScanPosition first_;
  ScanPosition last_;
  size_t capacity_;
  bool has_first_ = false;  // It does not count, since its rows may all precede the cursor.
  std::vector<ScanPosition> positions_;
};

// Evicts the least recently used indexes. Thread-safe.
class MatchIndexCache {
 public:
  static constexpr size_t kMaxByteCount = 16 * kMiB;

  struct Key {
    uint64_t part_checksum = 0;
    HashRange hash_range;
    Fingerprint filter;
    bool is_descending = false;
    uint64_t erasure_version = 0;  // Of the erasures that were applied to the part's rows.
    auto operator<=>(const Key&) const = default;
  };

  // Returns null if there is none.
  std::shared_ptr<const MatchIndex> FindIndex(const Key& key);
  void StoreIndex(const Key& key, std::shared_ptr<const MatchIndex> index);

 private:
  using Entry = std::pair<Key, std::shared_ptr<const MatchIndex>>;

  void RemoveEntry(std::list<Entry>::iterator entry);

  std::mutex mutex_;
  std::list<Entry> entries_;  // The most recently used one is last.
  std::map<Key, std::list<Entry>::iterator> entries_by_key_;
  size_t byte_count_ = 0;
};

}  // namespace waybill
