#include "gateway/router_writes.h"

#include <algorithm>
#include <numeric>

#include "runtime/task_group.h"

namespace waybill {
namespace {

// A replica answers or refuses a write within about two seconds.
constexpr Duration kCallTimeout = 5s;
// No new round of attempts starts this long after the shard last saved a piece of the batch.
constexpr Duration kRetryWindow = 800ms;
// After a misrouted error the other replicas would mostly give the same one, so the new topology is
// awaited first. The wait is short, because it may be the replica whose topology is outdated.
constexpr Duration kTopologyTimeout = 5ms;
// How much row data the event loop handles without a break.
constexpr size_t kMaxBytesPerEvent = kMiB;

WriteResult MakeUnsavedResult(std::string_view rows, const Status& error) {
  WriteResult result{.unsaved_indexes = std::vector<uint32_t>(SplitRows(rows).size()),
                     .error = error};
  std::iota(result.unsaved_indexes.begin(), result.unsaved_indexes.end(), 0);
  return result;
}

Task<std::unique_ptr<PartitionedBatch>> PartitionRows(WorkerPool& workers, std::string rows,
                                                      SharedTopology topology) {
  const bool is_large = rows.size() > kMaxBytesPerEvent;
  auto partition = [rows = std::move(rows), topology = std::move(topology)]() mutable {
    return std::make_unique<PartitionedBatch>(std::move(rows), *topology);
  };
  if (!is_large) co_return partition();
  co_return co_await RunOnWorker(workers, Lane::kCompute, std::move(partition));
}

}  // namespace

struct WriteRouter::ShardWrite {
  HashRange hash_range;
  std::span<const PartitionedBatch::Piece> unsent_pieces;
  TimePoint last_progress_time;
  bool has_failed = false;
};

struct WriteRouter::BatchWrite {
  std::unique_ptr<PartitionedBatch> rows;
  std::vector<ShardWrite> shards;
  WriteResult result;
  TaskGroup senders;
};

WriteRouter::WriteRouter(Runtime& runtime, RpcClient& rpc, TopologyWatcher& topology)
    : runtime_(runtime), rpc_(rpc), topology_(topology) {}

Task<WriteResult> WriteRouter::WriteRows(std::string rows) {
  if (rows.empty()) co_return WriteResult();
  const SharedTopology topology = topology_.GetTopology();
  if (const Status status = CheckTopology(topology); !status.ok()) {
    co_return MakeUnsavedResult(rows, status);
  }

  BatchWrite batch;
  batch.rows = co_await PartitionRows(runtime_.workers, std::move(rows), topology);
  batch.shards.resize(topology->GetMessage().shards_size());
  size_t bytes_since_yield = 0;
  for (size_t index = 0; index < batch.shards.size(); ++index) {
    ShardWrite& shard = batch.shards[index];
    shard = {FromProto(topology->GetMessage().shards(int(index)).hash_range()),
             batch.rows->GetPieces(index), runtime_.clock.GetTime()};
    for (size_t count = 0; count < kMaxPiecesInFlight && !shard.unsent_pieces.empty(); ++count) {
      bytes_since_yield += shard.unsent_pieces.front().byte_count;
      batch.senders.Spawn(SendPieces(batch, shard));
      if (bytes_since_yield < kMaxBytesPerEvent) continue;
      bytes_since_yield = 0;
      co_await SleepFor(runtime_.clock, 1us);
    }
  }
  co_await batch.senders.WaitForAll();
  std::ranges::sort(batch.result.unsaved_indexes);
  co_return std::move(batch.result);
}

Task<> WriteRouter::SendPieces(BatchWrite& batch, ShardWrite& shard) {
  while (!shard.unsent_pieces.empty()) {
    const PartitionedBatch::Piece& piece = shard.unsent_pieces.front();
    shard.unsent_pieces = shard.unsent_pieces.subspan(1);
    if (shard.has_failed) {
      batch.rows->AppendRowIndexes(piece, shard.hash_range, batch.result.unsaved_indexes);
    } else {
      co_await WritePiece(batch, shard, {piece, shard.hash_range});
    }
  }
}

Task<> WriteRouter::WritePiece(BatchWrite& batch, ShardWrite& shard, PieceRows rows) {
  WriteResult& result = batch.result;
  const auto response = co_await SendRows(*batch.rows, rows, shard);
  if (response.ok()) {
    result.inserted_count += response->inserted_count();
    result.duplicate_count += response->duplicate_count();
    result.token_index = std::max(result.token_index, response->version());
    shard.last_progress_time = runtime_.clock.GetTime();
  } else if (IsMisrouted(response.status())) {
    TaskGroup writes;
    for (const HashRange range : PartitionHashRange(*topology_.GetTopology(), rows.hash_range)) {
      if (!batch.rows->HasRows(rows.piece, range)) continue;
      writes.Spawn(WritePiece(batch, shard, {rows.piece, range}));
    }
    co_await writes.WaitForAll();
  } else {
    shard.has_failed = true;
    // An error that a retry cannot fix must reach the client.
    if (result.error.ok() || !IsRetryable(response.status())) result.error = response.status();
    batch.rows->AppendRowIndexes(rows.piece, rows.hash_range, result.unsaved_indexes);
  }
}

Task<StatusOr<proto::WriteResponse>> WriteRouter::SendRows(const PartitionedBatch& batch,
                                                           PieceRows rows,
                                                           const ShardWrite& shard) {
  Clock& clock = runtime_.clock;
  Status last_error;
  for (Backoff backoff = kRoundBackoff;;) {
    const SharedTopology topology = topology_.GetTopology();
    CO_ASSIGN_OR_RETURN(const proto::Shard* const assignment,
                        FindShardForRange(*topology, rows.hash_range));
    const RecipientList replicas = OrderReplicas(*topology, *assignment);
    for (const Recipient recipient : replicas) {
      ToProto(rows.hash_range, request_.mutable_hash_range());
      batch.CopyRows(rows.piece, rows.hash_range, *request_.mutable_rows());
      auto response = co_await rpc_.Call(kWriteMethod, recipient, request_, kCallTimeout);
      if (response.ok()) {
        RecordWriter(assignment->id(), response->writer_node_id());
        co_return response;
      }
      last_error = response.status();
      if (IsRequestError(last_error)) co_return last_error;
      // Another replica would only forward the rows to the same overloaded writer.
      if (last_error.code() == StatusCode::kResourceExhausted) {
        co_return MakeShardError(assignment->id(), last_error);
      }
      if (clock.GetTime() - shard.last_progress_time > kCallTimeout + kRetryWindow) break;
      if (!IsMisrouted(last_error)) continue;
      topology_.RequestRefresh(*topology);
      if (co_await topology_.WaitForChange(*topology, clock.GetTime() + kTopologyTimeout)) break;
    }
    if (!HasReachableRecipient(replicas, rpc_)) topology_.RequestRefresh(*topology);
    const TimePoint retry_time =
        clock.GetTime() + backoff.GetNextDelay(runtime_.random, kRoundJitter);
    // Rows that waited long in the queue of a replaced shard still get a round at its successor.
    const bool has_new_route = IsMisrouted(last_error) && topology_.GetTopology() != topology;
    const Duration window = has_new_route ? kCallTimeout + kRetryWindow : kRetryWindow;
    if (shard.has_failed || retry_time - shard.last_progress_time > window) {
      co_return MakeShardError(assignment->id(), last_error);
    }
    co_await topology_.WaitForChange(*topology, retry_time);
  }
}

RecipientList WriteRouter::OrderReplicas(const Topology& topology,
                                         const proto::Shard& shard) const {
  size_t writer_index = 0;
  if (const auto writer = writers_.find(shard.id()); writer != writers_.end()) {
    // The end of the list, for a writer that was released, rotates nothing.
    writer_index =
        std::ranges::find(shard.replicas(), writer->second, &proto::ReplicaAssignment::node_id) -
        shard.replicas().begin();
  }
  RecipientList replicas;
  for (const auto state : {proto::REPLICA_STATE_ACTIVE, proto::REPLICA_STATE_LEAVING}) {
    AppendReachableReplicas(topology, shard, state, writer_index, rpc_, replicas);
  }
  return replicas;
}

void WriteRouter::RecordWriter(ShardId shard_id, NodeId node_id) {
  writers_[shard_id] = node_id;
  const Topology& topology = *topology_.GetTopology();
  if (writers_.size() <= size_t(topology.GetMessage().shards_size())) return;
  absl::erase_if(writers_,
                 [&](const auto& writer) { return topology.FindShard(writer.first) == nullptr; });
}

}  // namespace waybill
