#pragma once

#include <optional>
#include <string>
#include <vector>

#include "part/stamped_row_list.h"

namespace waybill {

// Decoded rows of insert parts, under one hash index. A recent shipment has a row in each of many
// insert parts, and opening a block costs as much as decoding dozens of its rows. See
// journal/recent-rows.md.
class RecentRows {
 public:
  // Identifies the rows of one part. It is never 0.
  using ChunkId = uint64_t;

  // Compare what decoding the new parts would cost with what it would save the lookups. Both are
  // called whether or not parts are decoded. A lookup finds hit_count rows in part_count parts.
  void RecordPart(uint64_t row_count);
  void RecordLookup(size_t hit_count, size_t part_count);
  // How much one lookup may decode, for TryAddRows. It is 0 while decoding does not pay.
  size_t GetBudget() const;

  // Adds the rows of part within hash_range, and charges budget. Returns nothing, and adds none, if
  // they exceed budget or the memory limit, or if part is a file or malformed.
  std::optional<ChunkId> TryAddRows(const Part& part, HashRange hash_range, size_t& budget);
  void RemoveRows(ChunkId id);
  size_t GetChunkCount() const { return chunks_.size() - removed_chunk_count_; }

  // Adds the rows with hash within time_range to output, and returns their count. Returns nothing,
  // and adds none, if there are too many for the event loop.
  std::optional<size_t> CopyRows(uint64_t hash, TimeRange time_range, StampedRowList& output);

 private:
  // Precedes each row in bytes_.
  struct RowHeader {
    uint64_t next_offset;  // Of the previous row with the same bucket, or kNoOffset.
    RowStamp stamp;
  };
  struct Chunk {
    ChunkId id;
    size_t byte_count;
    size_t row_count;
    bool is_removed = false;
  };

  static constexpr uint32_t kNoOffset = UINT32_MAX;

  RowView GetRow(size_t offset) const { return RowView(&bytes_[offset + sizeof(RowHeader)]); }
  uint32_t& GetBucket(uint64_t hash) { return buckets_[hash & (buckets_.size() - 1)]; }
  // Adds the rows from offset on to their buckets.
  void LinkRows(size_t offset);
  // Drops the removed chunks, and links all rows again.
  void Rebuild();

  std::string bytes_;
  size_t row_count_ = 0;
  std::vector<Chunk> chunks_;  // In the order of their ids, and of their rows in bytes_.
  size_t removed_chunk_count_ = 0;
  std::vector<uint32_t> buckets_;  // The offset of each one's last row. The size is a power of two.
  ChunkId last_chunk_id_ = 0;
  size_t balance_ = 0;  // The recent savings less the recent costs.
};

}  // namespace waybill
