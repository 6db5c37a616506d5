#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator_client/cluster_clock.h"
#include "router/partitioned_batch.h"
#include "router/write/relay_client.h"
#include "router/write/relay_groups.h"
#include "router/write/shard_sender.h"
#include "router/write/write_result.h"

namespace waybill {

// Divides a batch among the shards, and sends each share through its group's relay or directly.
// Shards are independent: one that fails or is slow does not delay the rows of another.
class WriteRouter {
 public:
  // For one batch and shard. It keeps a large batch well within the writer's queue.
  static constexpr size_t kMaxPiecesInFlight = 4;

  // cluster_clock tells live batches from a backfill. If it is null, the node's own clock does.
  WriteRouter(Runtime& runtime, RpcClient& rpc, TopologyWatcher& topology,
              const ClusterClock* cluster_clock = nullptr, RelayOptions relay_options = {});

  // order_versions, erasure_evidence and commit_versions are as in proto::WriteRequest. Calls with
  // the same rows and the same request_digest, on any node and within a minute, count as attempts
  // of one write. No attempt outlasts deadline.
  Task<WriteResult> WriteRows(std::string rows, std::vector<uint64_t> order_versions = {},
                              std::optional<uint64_t> request_digest = {},
                              TimePoint deadline = TimePoint::max(),
                              proto::ErasureEvidence erasure_evidence = {},
                              std::vector<uint64_t> commit_versions = {});
  NodeId GetKnownWriter(const proto::Shard& shard) const { return sender_.GetKnownWriter(shard); }
  // Sets WriteRequest::is_restore in all later requests.
  void MarkAsRestoring() { request_.set_is_restore(true); }
  // The same for WriteRequest::is_background.
  void MarkAsBackground() { request_.set_is_background(true); }
  // The same for WriteRequest::erasure_check_version.
  void SetErasureCheckVersion(LogIndex version) { request_.set_erasure_check_version(version); }
  bool HasRecentWrites() const;

 private:
  struct ShardWrite;
  struct BatchWrite;

  // The rows of a piece within a hash range, and the attempts to write them.
  struct PieceWrite {
    const PartitionedBatch::Piece& piece;
    HashRange hash_range;
    uint64_t write_id = 0;
    WriteAttempts attempts;
  };

  bool IsLateBatch(const PartitionedBatch& rows) const;
  Task<> LingerIfBusy();

  // Takes the shards' shares that a relay should combine with those of other batches.
  void StartRelayedWrites(BatchWrite& batch);
  Task<> WriteThroughRelay(BatchWrite& batch, Recipient relay, std::vector<size_t> shard_indexes);

  // Sends the shard's pieces one at a time until none is left. Several may run for one shard.
  Task<> SendPieces(BatchWrite& batch, ShardWrite& shard);
  // Adds the outcome of each of the rows to result.
  Task<> WritePiece(BatchWrite& batch, ShardWrite& shard, PieceWrite write, WriteResult& result);
  // The same for rows that span the shards of a split, after attempts at their predecessor.
  Task<> WriteSplitPiece(BatchWrite& batch, ShardWrite& shard, PieceWrite write,
                         WriteResult& result);
  Task<StatusOr<proto::WriteResponse>> SendPiece(BatchWrite& batch, ShardWrite& shard,
                                                 PieceWrite& write);

  Runtime& runtime_;
  TopologyWatcher& topology_;
  const ClusterClock* cluster_clock_;
  const RelayOptions relay_options_;
  ShardSender sender_;
  RelayClient relays_;
  TimePoint last_write_time_ = TimePoint::min();
  TimePoint idle_end_time_ = TimePoint::min();  // Until then a relay would have nothing to combine.
  TimePoint linger_end_time_ = TimePoint::min();
  size_t small_batch_count_ = 0;  // In the interval that ends at linger_end_time_.
  bool is_lingering_ = false;
  // Shared by all calls, since RpcClient::Call serializes them before it returns.
  proto::WriteRequest request_;
  proto::RelayWriteRequest relay_request_;
};

}  // namespace waybill
