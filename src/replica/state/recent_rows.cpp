#include "replica/state/recent_rows.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "part/range_scanner.h"

namespace waybill {
namespace {

// The unit of costs is the decoding of one row, with cold processor caches.
constexpr size_t kPartCost = 48;
constexpr size_t kHitSaving = 16;
constexpr size_t kFilterProbesPerRow = 16;
// One lookup decodes for about a millisecond at most.
constexpr size_t kLookupBudget = 2048;
constexpr size_t kMaxBalance = 2 * kLookupBudget;
// A third of what waits for a merge on a busy shard.
constexpr size_t kMaxByteCount = 12 * kMiB;
// A lookup that would visit more reads the parts, where it can stop at its limit.
constexpr size_t kMaxVisitedRowCount = 256;
constexpr size_t kMaxCopiedByteCount = 64 * kKiB;

// The part of total that falls into hash_range, since hashes are uniform.
size_t EstimateShare(uint64_t total, const PartInfo& info, HashRange hash_range) {
  const auto get_size = [](HashRange range) { return double(range.last - range.first) + 1; };
  const HashRange overlap = hash_range.Intersect(info.hash_range);
  return overlap.IsEmpty() ? 0
                           : size_t(double(total) * get_size(overlap) / get_size(info.hash_range));
}

}  // namespace

void RecentRows::RecordPart(uint64_t row_count) {
  balance_ -= std::min(balance_, kPartCost + row_count);
}

void RecentRows::RecordLookup(size_t hit_count, size_t part_count) {
  balance_ =
      std::min(balance_ + hit_count * kHitSaving + part_count / kFilterProbesPerRow, kMaxBalance);
}

size_t RecentRows::GetBudget() const { return balance_ >= kMaxBalance / 2 ? kLookupBudget : 0; }

std::optional<RecentRows::ChunkId> RecentRows::TryAddRows(const Part& part, HashRange hash_range,
                                                          size_t& budget) {
  constexpr size_t kTypicalEncodedRowSize = 128;
  const PartInfo& info = part.GetInfo();
  const uint64_t weight = std::max(info.row_count, info.byte_count / kTypicalEncodedRowSize);
  const size_t cost = kPartCost + EstimateShare(weight, info, hash_range);
  // The bound for the whole part holds even if all of its rows are of one shipment.
  if (cost > budget || weight > 3 * kLookupBudget || part.GetMemoryBytes().empty()) {
    return std::nullopt;
  }
  budget = budget - cost < kPartCost ? 0 : budget - cost;
  if (removed_chunk_count_ > 0) Rebuild();

  const size_t offset = bytes_.size();
  size_t row_count = 0;
  bool is_full = false;
  const auto add_row = [&](const StampedRow& row) {
    is_full |= bytes_.size() + sizeof(RowHeader) + row.GetBytes().size() > kMaxByteCount;
    if (is_full) return;
    AppendValue(bytes_, RowHeader{kNoOffset, row.stamp});
    bytes_ += row.GetBytes();
    ++row_count;
  };
  if (!ScanHashRange(part, hash_range, add_row).ok() || is_full) {
    balance_ = budget = 0;
    bytes_.resize(offset);
    return std::nullopt;
  }
  chunks_.push_back({++last_chunk_id_, bytes_.size() - offset, row_count});
  row_count_ += row_count;
  row_count_ > buckets_.size() ? Rebuild() : LinkRows(offset);
  return last_chunk_id_;
}

void RecentRows::RemoveRows(ChunkId id) {
  const auto chunk = std::ranges::lower_bound(chunks_, id, {}, &Chunk::id);
  WAYBILL_CHECK(chunk != chunks_.end() && chunk->id == id && !chunk->is_removed);
  chunk->is_removed = true;
  // A merge removes many chunks, so the next use rebuilds once. There may be no next use.
  if (++removed_chunk_count_ < chunks_.size()) return;
  Rebuild();
  bytes_.shrink_to_fit();
  buckets_.shrink_to_fit();
}

std::optional<size_t> RecentRows::CopyRows(uint64_t hash, TimeRange time_range,
                                           StampedRowList& output) {
  if (removed_chunk_count_ > 0) Rebuild();
  if (row_count_ == 0) return 0;
  absl::InlinedVector<StampedRow, 32> rows;
  size_t byte_count = 0;
  size_t visited_count = 0;
  for (uint64_t offset = GetBucket(hash); offset != kNoOffset;) {
    const auto header = LoadValue<RowHeader>(&bytes_[offset]);
    const RowView row = GetRow(offset);
    if (row.GetHash() == hash && time_range.Contains(row.GetTime())) {
      PrefetchBytes(row.GetBytes().data(), row.GetBytes().size());
      rows.push_back({row, header.stamp});
      byte_count += row.GetBytes().size();
    }
    if (++visited_count > kMaxVisitedRowCount || byte_count > kMaxCopiedByteCount) {
      return std::nullopt;
    }
    offset = header.next_offset;
  }
  output.Reserve(rows.size(), byte_count);
  for (const StampedRow& row : rows) output.AddRow(row);
  return rows.size();
}

void RecentRows::LinkRows(size_t offset) {
  for (; offset < bytes_.size(); offset += sizeof(RowHeader) + GetRow(offset).GetBytes().size()) {
    const uint64_t next_offset = std::exchange(GetBucket(GetRow(offset).GetHash()), offset);
    StoreValue(&bytes_[offset + offsetof(RowHeader, next_offset)], next_offset);
  }
}

void RecentRows::Rebuild() {
  size_t source_offset = 0;
  size_t kept_byte_count = 0;
  row_count_ = 0;
  for (const Chunk& chunk : chunks_) {
    if (!chunk.is_removed) {
      std::memmove(&bytes_[kept_byte_count], &bytes_[source_offset], chunk.byte_count);
      kept_byte_count += chunk.byte_count;
      row_count_ += chunk.row_count;
    }
    source_offset += chunk.byte_count;
  }
  bytes_.resize(kept_byte_count);
  std::erase_if(chunks_, [](const Chunk& chunk) { return chunk.is_removed; });
  removed_chunk_count_ = 0;
  // The rows of the next parts will need the earlier size again.
  buckets_.assign(row_count_ == 0 ? 0 : std::max(buckets_.size(), std::bit_ceil(2 * row_count_)),
                  kNoOffset);
  LinkRows(0);
}

}  // namespace waybill
