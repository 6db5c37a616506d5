#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <vector>

#include "event/row.h"
#include "manifest/topology.h"
#include "proto/node.pb.h"

namespace waybill {

// A batch of rows, grouped by shard into pieces. The rows stay where they are and are linked by
// index, so grouping copies nothing and a batch is held in memory once.
class PartitionedBatch {
 public:
  // A piece exceeds this size only if it is a single row.
  static constexpr size_t kMaxPieceBytes = kMiB;

  struct Piece {
    uint32_t first_row_index = 0;
    uint32_t last_row_index = 0;
    uint32_t row_count = 0;
    uint32_t byte_count = 0;
    // Its first row has the shipment and time of the previous piece's last, so it commits later.
    bool continues_tie = false;
  };

  // rows is a concatenation of well-formed rows. order_versions is as in proto::WriteRequest.
  PartitionedBatch(std::string rows, const Topology& topology,
                   std::vector<uint64_t> order_versions = {});
  PartitionedBatch(const PartitionedBatch&) = delete;
  PartitionedBatch& operator=(const PartitionedBatch&) = delete;
  ~PartitionedBatch();

  // As in proto::WriteRequest. Only for a batch with order versions.
  void SetCommitVersions(std::vector<uint64_t> versions) { commit_versions_ = std::move(versions); }

  // shard_index is an index into the topology's shards.
  std::span<const Piece> GetPieces(size_t shard_index) const { return pieces_[shard_index]; }

  size_t GetRowCount() const { return rows_.size(); }
  std::span<const RowView> GetRows() const { return rows_; }

  // These select the piece's rows in hash_range, so a piece is still usable after a shard split.
  bool HasRows(const Piece& piece, HashRange hash_range) const;
  void AppendRows(const Piece& piece, HashRange hash_range, std::string& output) const;
  // Replaces the range, the rows and their versions in request.
  void FillRequest(const Piece& piece, HashRange hash_range, proto::WriteRequest& request) const;
  // Appends the rows' indexes within the batch.
  void AppendRowIndexes(const Piece& piece, HashRange hash_range,
                        std::vector<uint32_t>& indexes) const;

 private:
  // Starts a new piece unless the shard's last one has room for required_bytes.
  void AddRow(const Topology& topology, uint32_t index, size_t required_bytes);
  template <typename Visitor>
  void VisitRowIndexes(const Piece& piece, HashRange hash_range, Visitor visitor) const;

  std::string bytes_;
  std::vector<RowView> rows_;
  std::vector<uint64_t> order_versions_;
  std::vector<uint64_t> commit_versions_;
  std::vector<uint32_t> next_row_indexes_;  // For each row, the next one of its piece.
  std::vector<absl::InlinedVector<Piece, 1>> pieces_;
};

}  // namespace waybill
