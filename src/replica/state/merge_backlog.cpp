#include "replica/state/merge_backlog.h"

#include <algorithm>

#include "storage/part_store.h"

namespace waybill {
namespace {

// Half of what the store keeps in memory, so that followers with a backlog still accept parts.
constexpr uint64_t kMaxUnmergedBytes = PartStoreOptions().max_memory_bytes / 2;
// Exempt parts move to files. If that fails too, the refusal must precede the store's own limit.
constexpr uint64_t kMaxMemoryBytes = kMaxUnmergedBytes * 3 / 2;
// A single failure may be a lost race with a peer's merge.
constexpr int kMinFailureCount = 2;
// Of max_unmerged_parts. Each lookup tests the filter of every insert part.
constexpr size_t kMaxPartCountFactor = 8;
// For each multiple of max_unmerged_parts.
constexpr Duration kCommitDelayStep = 20ms;

}  // namespace

void MergeBacklog::RecordFailure(LogIndex known_index) {
  failure_count_ = std::min(failure_count_ + 1, kMinFailureCount);
  if (failure_count_ == kMinFailureCount) ExemptParts(known_index);
}

void MergeBacklog::ExemptParts(LogIndex failure_index) {
  if (failure_index <= failure_index_) return;
  failure_index_ = failure_index;
  exempt_part_count_ = std::min(index_.GetInsertParts().size(),
                                (kMaxPartCountFactor - 1) * options_.max_unmerged_parts);
  exempt_byte_count_ = index_.GetInsertPartBytes();
}

// The exemption shrinks with the backlog, so writes continue while the merges keep up with them.
void MergeBacklog::RecordMerge() {
  failure_count_ = 0;
  exempt_part_count_ = std::min(exempt_part_count_, index_.GetInsertParts().size());
  exempt_byte_count_ = std::min(exempt_byte_count_, index_.GetInsertPartBytes());
}

bool MergeBacklog::ExceedsLimit(size_t part_count, uint64_t byte_count,
                                uint64_t memory_bytes) const {
  const uint64_t exempt_bytes = memory_bytes < kMaxMemoryBytes ? exempt_byte_count_ : 0;
  return part_count >= options_.max_unmerged_parts + exempt_part_count_ ||
         byte_count >= kMaxUnmergedBytes + exempt_bytes;
}

bool MergeBacklog::IsFull(uint64_t memory_bytes) const {
  size_t part_count = index_.GetInsertParts().size();
  uint64_t byte_count = index_.GetInsertPartBytes();
  if (!ExceedsLimit(part_count, byte_count, memory_bytes)) return false;
  // No merge can remove a lost part, and it takes no memory.
  for (const auto& [key, part] : index_.GetInsertParts()) {
    if (!part->is_unavailable) continue;
    --part_count;
    byte_count -= part->entry.part.byte_count;
  }
  return ExceedsLimit(part_count, byte_count, memory_bytes);
}

Duration MergeBacklog::GetCommitDelay() const {
  if (exempt_part_count_ < options_.max_unmerged_parts / 2) return {};
  const size_t factor = index_.GetInsertParts().size() / options_.max_unmerged_parts;
  return kCommitDelayStep * int64_t(std::min(factor, kMaxPartCountFactor));
}

}  // namespace waybill
