// The private types that the source files of PartStore share.
#pragma once

#include "storage/part_store.h"
#include "storage/segment_log.h"

namespace waybill {

// Callers may keep it after the store is destroyed, so it refers to nothing in the store.
struct PartStore::PartState : StoredPart {
  PartId id;
  bool is_removed = false;
  mutable Signal changed;
};

// Shared by an entry and its running operations, so that the memory stays counted and the segment
// stays pinned until the last of them is done. Worker jobs never hold it.
struct PartStore::MemoryCopy {
  MemoryCopy(size_t& total_bytes, std::shared_ptr<const Part> part, TimePoint add_time)
      : total_bytes(total_bytes), part(std::move(part)), add_time(add_time) {
    total_bytes += this->part->GetMemoryBytes().size();
  }
  MemoryCopy(const MemoryCopy&) = delete;
  MemoryCopy& operator=(const MemoryCopy&) = delete;
  ~MemoryCopy() { total_bytes -= part->GetMemoryBytes().size(); }

  size_t& total_bytes;
  const std::shared_ptr<const Part> part;
  const TimePoint add_time;
  SegmentLog::PinnedRecord segment_record;  // Without a pin until the record is durable.
};

}  // namespace waybill
