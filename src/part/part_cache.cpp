#include "part/part_cache.h"

#include <utility>
#include <vector>

namespace waybill {

CacheSlot::~CacheSlot() {
  if (cache_ != nullptr) cache_->EvictValue(*this);
}

void PartCache::EvictValue(CacheSlot& slot) {
  // Destroyed after the lock: it may contain slots, or close a file.
  std::shared_ptr<const void> value;
  const auto lock = AcquireLock();
  if (slot.is_linked()) value = RemoveValue(slot);
}

PartCacheUsage PartCache::GetUsage() {
  const auto lock = AcquireLock();
  return {GetQueue(CacheClass::kLeaf).total_cost + GetQueue(CacheClass::kRoot).total_cost,
          GetQueue(CacheClass::kFile).total_cost, insertion_count_, eviction_count_};
}

void PartCache::InsertPage(CacheSlot& slot, std::shared_ptr<const void> page, size_t byte_count,
                           CacheClass page_class) {
  InsertValue(GetQueue(page_class).cost_limit > 0 ? page_class : CacheClass::kLeaf, slot,
              std::move(page), byte_count);
}

void PartCache::InsertFile(CacheSlot& slot, std::shared_ptr<const void> file) {
  InsertValue(CacheClass::kFile, slot, std::move(file), 1);
}

void PartCache::InsertValue(CacheClass cache_class, CacheSlot& slot,
                            std::shared_ptr<const void> value, size_t cost) {
  std::vector<std::shared_ptr<const void>> evicted_values;  // Destroyed after the lock.
  const auto lock = AcquireLock();
  EvictionQueue& queue = GetQueue(cache_class);
  if (slot.is_linked() || cost > queue.cost_limit) return;
  while (queue.total_cost + cost > queue.cost_limit) {
    CacheSlot& oldest = queue.slots.front();
    if (std::exchange(oldest.is_referenced_, false)) {
      queue.slots.pop_front();
      queue.slots.push_back(oldest);
    } else {
      evicted_values.push_back(RemoveValue(oldest));
    }
  }
  ++insertion_count_;
  eviction_count_ += evicted_values.size();
  slot.value_ = std::move(value);
  slot.is_referenced_ = false;
  slot.class_ = cache_class;
  slot.cost_ = uint32_t(cost);
  slot.cache_ = this;
  queue.total_cost += slot.cost_;
  queue.slots.push_back(slot);
}

std::shared_ptr<const void> PartCache::RemoveValue(CacheSlot& slot) {
  EvictionQueue& queue = GetQueue(slot.class_);
  queue.slots.erase(queue.slots.iterator_to(slot));
  queue.total_cost -= slot.cost_;
  return std::move(slot.value_);
}

}  // namespace waybill
