#pragma once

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
};

struct PartCacheUsage {
  size_t byte_count = 0;
  size_t open_file_count = 0;
  uint64_t insertion_count = 0;
  uint64_t eviction_count = 0;  // Only those that made room for an insertion.
};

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
  bool is_file_ = false;
  uint32_t cost_ = 0;
  PartCache* cache_ = nullptr;  // Set by the first insertion.
};

// Bounds the indexes, filters and open files of a node's file-backed parts. Thread-safe. An evicted
// value that a read is using lives until that read ends.
class PartCache {
 public:
  explicit PartCache(PartCacheLimits limits)
      : pages_{.cost_limit = limits.byte_count}, files_{.cost_limit = limits.open_file_count} {}

  PartCacheUsage GetUsage();

  // The remaining methods are for the other files of this layer.

  std::unique_lock<std::mutex> AcquireLock() { return std::unique_lock(mutex_); }
  // An insertion into an occupied slot does nothing.
  void InsertPage(CacheSlot& slot, std::shared_ptr<const void> page, size_t byte_count);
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

  void InsertValue(EvictionQueue& queue, CacheSlot& slot, std::shared_ptr<const void> value,
                   size_t cost);
  // The caller holds the lock, and destroys the result after releasing it.
  std::shared_ptr<const void> RemoveValue(CacheSlot& slot);

  std::mutex mutex_;
  EvictionQueue pages_;
  EvictionQueue files_;
  uint64_t insertion_count_ = 0;
  uint64_t eviction_count_ = 0;
};

}  // namespace waybill
