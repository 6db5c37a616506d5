#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>

#include "common/bytes.h"

namespace waybill {

struct PartCacheLimits {
  size_t byte_count = 64 * kMiB;
  size_t open_file_count = 4096;
  // Room apart from byte_count for the pages that every read of a part needs, so that filters and
  // block lists never evict them. If it is 0, they share byte_count.
  size_t root_byte_count = 0;
};

struct PartCacheUsage {
  size_t byte_count = 0;
  size_t open_file_count = 0;
  uint64_t insertion_count = 0;
  uint64_t eviction_count = 0;  // Only those that made room for an insertion.
};

// Footers, section lists and dictionaries are roots. Filters and block lists are leaves.
enum class CacheClass : uint8_t { kLeaf, kRoot, kFile };

class PartCache;

// Holds one value. The page that refers to the value embeds its slot, so a hit needs no hash table,
// and destroying a part or a page frees everything below it.
class CacheSlot : public boost::intrusive::list_base_hook<> {
 public:
  CacheSlot() = default;
  CacheSlot(const CacheSlot&) = delete;
  CacheSlot& operator=(const CacheSlot&) = delete;
  ~CacheSlot();

  // Returns null if the slot is empty. If the slot is used with a cache, the caller must hold that
  // cache's lock.
  const std::shared_ptr<const void>& GetValue() {
    if (!is_referenced_) is_referenced_ = true;
    return value_;
  }

  // Stores a value outside any cache. It is never evicted, and reading it needs no lock.
  void PinValue(std::shared_ptr<const void> value) {
    value_ = std::move(value);
    is_referenced_ = true;
  }

 private:
  friend class PartCache;

  std::shared_ptr<const void> value_;
  bool is_referenced_ = false;
  CacheClass class_ = CacheClass::kLeaf;
  uint32_t cost_ = 0;
  PartCache* cache_ = nullptr;  // Set by the first insertion.
};

// Bounds the indexes, filters and open files of a node's file-backed parts. Thread-safe. An evicted
// value that a read is using lives until that read ends.
class PartCache {
 public:
  explicit PartCache(PartCacheLimits limits)
      : queues_{{{limits.byte_count}, {limits.root_byte_count}, {limits.open_file_count}}} {}

  PartCacheUsage GetUsage();

  // The remaining methods are for the other files of this layer.

  std::unique_lock<std::mutex> AcquireLock() { return std::unique_lock(mutex_); }
  // An insertion into an occupied slot does nothing.
  void InsertPage(CacheSlot& slot, std::shared_ptr<const void> page, size_t byte_count,
                  CacheClass page_class = CacheClass::kLeaf);
  void InsertFile(CacheSlot& slot, std::shared_ptr<const void> file);
  // Has no effect on an empty slot.
  void EvictValue(CacheSlot& slot);

 private:
  friend class CacheSlot;

  // Evicts by the second-chance algorithm, in which a hit only sets a flag.
  struct EvictionQueue {
    size_t cost_limit = 0;
    size_t total_cost = 0;
    boost::intrusive::list<CacheSlot> slots;
  };

  EvictionQueue& GetQueue(CacheClass cache_class) { return queues_[size_t(cache_class)]; }
  void InsertValue(CacheClass cache_class, CacheSlot& slot, std::shared_ptr<const void> value,
                   size_t cost);
  // The caller holds the lock, and destroys the result after releasing it.
  std::shared_ptr<const void> RemoveValue(CacheSlot& slot);

  std::mutex mutex_;
  std::array<EvictionQueue, 3> queues_;
  uint64_t insertion_count_ = 0;
  uint64_t eviction_count_ = 0;
};

}  // namespace waybill
