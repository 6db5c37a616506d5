#include "router/partitioned_batch.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/large_buffer.h"

namespace waybill {
namespace {

// Returns, for each row, the index of the next one with its shipment hash and time, or 0.
std::vector<uint32_t> LinkTies(std::span<const RowView> rows) {
  std::vector<uint32_t> next_indexes(rows.size());
  std::vector<uint32_t> indexes(rows.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  const auto get_key = [rows](uint32_t index) {
    return std::pair(rows[index].GetHash(), rows[index].GetTime());
  };
  std::ranges::stable_sort(indexes, {}, get_key);
  for (size_t rank = 1; rank < indexes.size(); ++rank) {
    if (get_key(indexes[rank - 1]) == get_key(indexes[rank]))
      next_indexes[indexes[rank - 1]] = indexes[rank];
  }
  return next_indexes;
}

}  // namespace

PartitionedBatch::PartitionedBatch(std::string rows, const Topology& topology,
                                   std::vector<uint64_t> order_versions)
    : bytes_(std::move(rows)),
      rows_(SplitRows(bytes_)),
      order_versions_(std::move(order_versions)),
      next_row_indexes_(rows_.size()),
      pieces_(topology.GetMessage().shards_size()) {
  if (bytes_.size() <= kMaxPieceBytes || !order_versions_.empty()) {
    for (uint32_t index = 0; index < rows_.size(); ++index) {
      AddRow(topology, index, rows_[index].GetBytes().size());
    }
    return;
  }
  // Pieces commit in any order, so the rows of one shipment and time share a piece if they fit.
  const std::vector<uint32_t> next_tie_indexes = LinkTies(rows_);
  std::vector<bool> is_added(rows_.size());
  std::vector<uint32_t> tie_indexes;
  for (uint32_t first_index = 0; first_index < rows_.size(); ++first_index) {
    if (is_added[first_index]) continue;
    tie_indexes = {first_index};
    while (const uint32_t index = next_tie_indexes[tie_indexes.back()])
      tie_indexes.push_back(index);
    size_t byte_count = 0;
    for (const uint32_t index : tie_indexes) byte_count += rows_[index].GetBytes().size();
    auto& pieces = pieces_[topology.GetShardIndex(rows_[first_index].GetHash())];
    for (const uint32_t index : tie_indexes) {
      AddRow(topology, index, index == first_index ? byte_count : rows_[index].GetBytes().size());
      if (index != first_index && pieces.back().row_count == 1) pieces.back().continues_tie = true;
      is_added[index] = true;
    }
  }
}

void PartitionedBatch::AddRow(const Topology& topology, uint32_t index, size_t required_bytes) {
  auto& pieces = pieces_[topology.GetShardIndex(rows_[index].GetHash())];
  if (pieces.empty() || pieces.back().byte_count + required_bytes > kMaxPieceBytes) {
    pieces.push_back({.first_row_index = index});
  } else {
    next_row_indexes_[pieces.back().last_row_index] = index;
  }
  Piece& piece = pieces.back();
  piece.last_row_index = index;
  ++piece.row_count;
  piece.byte_count += rows_[index].GetBytes().size();
}

PartitionedBatch::~PartitionedBatch() { FreeBuffer(bytes_); }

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

void PartitionedBatch::AppendRows(const Piece& piece, HashRange hash_range,
                                  std::string& output) const {
  output.reserve(output.size() + piece.byte_count);
  VisitRowIndexes(piece, hash_range, [&](uint32_t index) { output += rows_[index].GetBytes(); });
}

void PartitionedBatch::FillRequest(const Piece& piece, HashRange hash_range,
                                   proto::WriteRequest& request) const {
  ToProto(hash_range, request.mutable_hash_range());
  request.clear_order_versions();
  request.clear_commit_versions();
  request.clear_rows();
  AppendRows(piece, hash_range, *request.mutable_rows());
  if (order_versions_.empty()) return;
  VisitRowIndexes(piece, hash_range, [&](uint32_t index) {
    request.add_order_versions(order_versions_[index]);
    if (!commit_versions_.empty()) request.add_commit_versions(commit_versions_[index]);
  });
}

void PartitionedBatch::AppendRowIndexes(const Piece& piece, HashRange hash_range,
                                        std::vector<uint32_t>& indexes) const {
  VisitRowIndexes(piece, hash_range, [&](uint32_t index) { indexes.push_back(index); });
}

}  // namespace waybill
