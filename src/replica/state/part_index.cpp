#include "replica/state/part_index.h"

#include <atomic>

namespace waybill {
namespace {

uint64_t GenerateRevision() {
  static std::atomic<uint64_t> last_revision = 0;
  return last_revision.fetch_add(1, std::memory_order_relaxed) + 1;
}

}  // namespace

LivePart& PartIndex::InsertPart(const ManifestEntry& entry, TimePoint now) {
  const auto [iterator, is_new] = parts_.try_emplace(entry.part.id, LivePart{entry, now});
  WAYBILL_CHECK(is_new);
  LivePart& part = iterator->second;
  search_index_.AddPart(part);
  Day& day = days_[GetDayKey(entry)];
  day.parts.push_back(&part);
  day.revision = GenerateRevision();
  if (entry.insert_versions.last > day.last_insert_version) {
    day.last_insert_version = entry.insert_versions.last;
    day.last_insert_time = now;
  }
  if (entry.level == 0) {
    insert_parts_.emplace(std::pair(entry.insert_versions.last, entry.part.id), &part);
    insert_part_bytes_ += entry.part.byte_count;
  }
  return part;
}

void PartIndex::AttachStoredPart(LivePart& part, std::shared_ptr<const StoredPart> stored) {
  part.stored = std::move(stored);
  search_index_.CopyFilters(part);
}

void PartIndex::ErasePart(PartId id) {
  const LivePart& part = parts_.at(id);
  const ManifestEntry& entry = part.entry;
  search_index_.RemovePart(part);
  const auto day = days_.find(GetDayKey(entry));
  std::erase(day->second.parts, &part);
  day->second.revision = GenerateRevision();
  if (day->second.parts.empty()) days_.erase(day);
  if (entry.level == 0) {
    insert_parts_.erase({entry.insert_versions.last, id});
    insert_part_bytes_ -= entry.part.byte_count;
  }
  parts_.erase(id);
}

LivePart* PartIndex::FindPart(PartId id) {
  const auto iterator = parts_.find(id);
  return iterator == parts_.end() ? nullptr : &iterator->second;
}

const LivePart* PartIndex::FindPart(PartId id) const {
  return const_cast<PartIndex*>(this)->FindPart(id);
}

}  // namespace waybill
