#include "gateway/routing_batch.h"

#include "common/large_buffer.h"

namespace waybill {

PartitionedBatch::PartitionedBatch(std::string rows, const Topology& topology,
                                   std::vector<uint64_t> order_versions)
    : bytes_(std::move(rows)),
      rows_(SplitRows(bytes_)),
      order_versions_(std::move(order_versions)),
      next_row_indexes_(rows_.size()),
      pieces_(topology.GetMessage().shards_size()) {
  for (uint32_t index = 0; index < rows_.size(); ++index) {
    const size_t row_size = rows_[index].GetBytes().size();
    auto& pieces = pieces_[topology.GetShardIndex(rows_[index].GetHash())];
    if (pieces.empty() || pieces.back().byte_count + row_size > kMaxPieceBytes) {
      pieces.push_back({.first_row_index = index});
    } else {
      next_row_indexes_[pieces.back().last_row_index] = index;
    }
    Piece& piece = pieces.back();
    piece.last_row_index = index;
    ++piece.row_count;
    piece.byte_count += row_size;
  }
}

PartitionedBatch::~PartitionedBatch() { FreeBuffer(bytes_); }

size_t PartitionedBatch::GetByteCount(size_t shard_index) const {
  size_t byte_count = 0;
  for (const Piece& piece : pieces_[shard_index]) byte_count += piece.byte_count;
  return byte_count;
}

template <typename Visitor>
void PartitionedBatch::VisitRowIndexes(const Piece& piece, HashRange hash_range,
                                       Visitor visitor) const {
  uint32_t index = piece.first_row_index;
  for (uint32_t visited_count = 0; visited_count < piece.row_count; ++visited_count) {
    if (hash_range.Contains(rows_[index].GetHash())) visitor(index);
    index = next_row_indexes_[index];
  }
}

bool PartitionedBatch::HasRows(const Piece& piece, HashRange hash_range) const {
  bool has_rows = false;
  VisitRowIndexes(piece, hash_range, [&](uint32_t) { has_rows = true; });
  return has_rows;
}

void PartitionedBatch::FillRequest(const Piece& piece, HashRange hash_range,
                                   proto::WriteRequest& request) const {
  ToProto(hash_range, request.mutable_hash_range());
  request.clear_order_versions();
  std::string& output = *request.mutable_rows();
  output.clear();
  output.reserve(piece.byte_count);
  VisitRowIndexes(piece, hash_range, [&](uint32_t index) {
    output += rows_[index].GetBytes();
    if (!order_versions_.empty()) request.add_order_versions(order_versions_[index]);
  });
}

void PartitionedBatch::AppendRowIndexes(const Piece& piece, HashRange hash_range,
                                        std::vector<uint32_t>& indexes) const {
  VisitRowIndexes(piece, hash_range, [&](uint32_t index) { indexes.push_back(index); });
}

}  // namespace waybill
