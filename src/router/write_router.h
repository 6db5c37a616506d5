#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "coordinator_client/cluster_clock.h"
#include "router/partitioned_batch.h"
#include "router/routing.h"
#include "router/write_window.h"

namespace waybill {

struct WriteResult {
  uint64_t inserted_count = 0;
  uint64_t duplicate_count = 0;
  LogIndex token_index = 0;  // Covers every row that is not in unsaved_indexes.
  // The rows that were not confirmed, ascending. They may or may not be stored.
  std::vector<uint32_t> unsaved_indexes;
  Status error;  // Not OK exactly when unsaved_indexes is not empty.
  // Whether the batch was refused before any row was stored: a shard is congested or full.
  bool was_refused = false;
  bool has_client_writes = false;  // As in proto::WriteResponse, for any shard.
  uint64_t token_history_id = 0;   // Of the record at token_index, or 0.
  // The part of inserted_count that an earlier call with the same request_digest has inserted.
  uint64_t repeated_count = 0;
  // The part of duplicate_count that an attempt of this write may have inserted.
  uint64_t uncertain_count = 0;
};

// Sends each shard's rows to the replica that last committed for it. Shards are independent: one
// that fails or is slow does not delay the rows of another.
class WriteRouter {
 public:
  // For one batch and shard. It keeps a large batch well within the writer's queue.
  static constexpr size_t kMaxPiecesInFlight = 4;
  // A batch is classified, and may be refused, by this many first rows.
  static constexpr uint32_t kSampleRowCount = 8;

  // cluster_clock tells live batches from a backfill. If it is null, the node's own clock does.
  WriteRouter(Runtime& runtime, RpcClient& rpc, TopologyWatcher& topology,
              const ClusterClock* cluster_clock = nullptr);

  // order_versions is as in proto::WriteRequest. Calls with the same rows and the same
  // request_digest, on any node and within a minute, count as attempts of one write.
  Task<WriteResult> WriteRows(std::string rows, std::vector<uint64_t> order_versions = {},
                              std::optional<uint64_t> request_digest = {});
  // Whether WriteRows may refuse a batch now.
  bool HasCongestedShard() const { return runtime_.clock.GetTime() < congestion_end_time_; }
  // Fails with kResourceExhausted if WriteRows would probably refuse a batch of about byte_count
  // bytes of rows that begins with sample_rows.
  Status CheckSample(std::string_view sample_rows, size_t byte_count) const;
  // The replica that last committed for this router, or else the shard's first one.
  NodeId GetKnownWriter(const proto::Shard& shard) const;
  // Sets WriteRequest::is_restore in all later requests.
  void MarkAsRestoring() { request_.set_is_restore(true); }
  // The same for WriteRequest::is_background.
  void MarkAsBackground() { request_.set_is_background(true); }
  bool HasRecentWrites() const;

 private:
  struct ShardWrite;
  struct BatchWrite;
  struct PieceRows {
    const PartitionedBatch::Piece& piece;
    HashRange hash_range;
  };

  // The attempts to write the rows of one PieceRows.
  struct WriteAttempts {
    uint64_t write_id = 0;
    bool has_failure = false;
  };

  struct ShardRoute {
    NodeId writer = 0;  // 0: its first replica, which is its predecessor's writer.
    TimePoint send_time = TimePoint::min();  // Of the request whose response named it.
    std::shared_ptr<WriteWindow> live_window = std::make_shared<WriteWindow>();
    // A backfill has its own queue at the writer, and must not fill the window of live batches.
    std::shared_ptr<WriteWindow> late_window = std::make_shared<WriteWindow>();

    const std::shared_ptr<WriteWindow>& GetWindow(bool is_late) const {
      return is_late ? late_window : live_window;
    }
  };

  int64_t GetClusterTimeUs() const;
  Status CheckCapacity(const Topology& topology, size_t shard_index, size_t byte_count,
                       bool is_late) const;
  Status AdmitBatch(const Topology& topology, BatchWrite& batch);
  Task<> LingerIfBusy();
  // Sends the shard's pieces one at a time until none is left. Several may run for one shard.
  Task<> SendPieces(BatchWrite& batch, ShardWrite& shard);
  // Adds the outcome of each of the rows to result.
  Task<> WritePiece(const PartitionedBatch& batch, ShardWrite& shard, PieceRows rows,
                    WriteResult& result);
  // The same for rows that span the shards of a split, after attempts at their predecessor.
  Task<> WriteSplitPiece(const PartitionedBatch& batch, ShardWrite& shard, PieceRows rows,
                         WriteAttempts& attempts, WriteResult& result);
  // Asks for the receipt of attempts, once the rows are all stored.
  Task<StatusOr<proto::WriteResponse>> FetchReceipt(const PartitionedBatch& batch, PieceRows rows,
                                                    ShardWrite& shard, WriteAttempts& attempts);
  // Fails with a misrouted error only if the rows' range spans shards of the current topology.
  Task<StatusOr<proto::WriteResponse>> SendRows(const PartitionedBatch& batch, PieceRows rows,
                                                ShardWrite& shard, WriteAttempts& attempts);
  // Whether the duplicates of response may be rows that an earlier attempt has inserted.
  bool MayHaveLostReceipt(const proto::WriteResponse& response, const ShardWrite& shard,
                          const WriteAttempts& attempts) const;

  // The last known writer and the other active replicas, then the leaving ones.
  RecipientList OrderReplicas(const Topology& topology, const proto::Shard& shard) const;
  ShardRoute& GetRoute(ShardId shard_id);
  void RecordCongestion(WriteWindow& window);

  Runtime& runtime_;
  RpcClient& rpc_;
  TopologyWatcher& topology_;
  const ClusterClock* cluster_clock_;
  absl::flat_hash_map<ShardId, ShardRoute> routes_;
  TimePoint congestion_end_time_ = TimePoint::min();  // The latest of any shard.
  TimePoint last_write_time_ = TimePoint::min();
  TimePoint linger_end_time_ = TimePoint::min();
  size_t small_batch_count_ = 0;  // In the interval that ends at linger_end_time_.
  bool is_lingering_ = false;
  // Shared by all calls, since RpcClient::Call serializes it before it returns.
  proto::WriteRequest request_;
};

}  // namespace waybill
