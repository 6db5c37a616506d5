#include "gateway/router_writes.h"

#include <algorithm>
#include <numeric>

namespace waybill {
namespace {

// A replica answers or refuses a write within about two seconds.
constexpr Duration kCallTimeout = 5s;
// No new round of attempts starts this long after the shard last saved a piece of the batch.
constexpr Duration kRetryWindow = 800ms;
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
  size_t sender_count = 0;
  Signal senders_finished;
  TaskScope senders;
};

WriteRouter::WriteRouter(Runtime& runtime, RpcClient& rpc, const SharedTopology& topology)
    : runtime_(runtime), rpc_(rpc), topology_(topology) {}

Task<WriteResult> WriteRouter::WriteRows(std::string rows) {
  if (rows.empty()) co_return WriteResult();
  const SharedTopology topology = topology_;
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
  while (batch.sender_count > 0) co_await batch.senders_finished.Wait();
  std::ranges::sort(batch.result.unsaved_indexes);
  co_return std::move(batch.result);
}

Task<> WriteRouter::SendPieces(BatchWrite& batch, ShardWrite& shard) {
  ++batch.sender_count;
  WriteResult& result = batch.result;
  while (!shard.unsent_pieces.empty()) {
    const PartitionedBatch::Piece& piece = shard.unsent_pieces.front();
    shard.unsent_pieces = shard.unsent_pieces.subspan(1);
    if (!shard.has_failed) {
      const auto response = co_await SendPiece(*batch.rows, piece, shard);
      if (response.ok()) {
        result.inserted_count += response->inserted_count();
        result.duplicate_count += response->duplicate_count();
        result.token_index = std::max(result.token_index, response->version());
        shard.last_progress_time = runtime_.clock.GetTime();
        continue;
      }
      shard.has_failed = true;
      // An error that a retry cannot fix must reach the client.
      if (result.error.ok() || !IsRetryable(response.status())) result.error = response.status();
    }
    batch.rows->AppendRowIndexes(piece, result.unsaved_indexes);
  }
  if (--batch.sender_count == 0) batch.senders_finished.NotifyAll();
}

Task<StatusOr<proto::WriteResponse>> WriteRouter::SendPiece(const PartitionedBatch& rows,
                                                            const PartitionedBatch::Piece& piece,
                                                            const ShardWrite& shard) {
  Clock& clock = runtime_.clock;
  Status last_error;
  for (Backoff backoff = kRoundBackoff;;) {
    const SharedTopology topology = topology_;
    const proto::Shard& assignment = GetShardForHash(*topology, shard.hash_range.first);
    for (const Recipient recipient :
         ListReachableReplicas(*topology, assignment, GetWriterIndex(assignment), rpc_)) {
      ToProto(shard.hash_range, request_.mutable_hash_range());
      rows.CopyRows(piece, *request_.mutable_rows());
      auto response = co_await rpc_.Call(kWriteMethod, recipient, request_, kCallTimeout);
      if (response.ok()) {
        writers_[assignment.id()] = response->writer_node_id();
        co_return response;
      }
      last_error = response.status();
      if (IsRequestError(last_error)) co_return last_error;
      // Another replica would only forward the rows to the same overloaded writer.
      if (last_error.code() == StatusCode::kResourceExhausted) {
        co_return MakeShardError(assignment.id(), last_error);
      }
      if (clock.GetTime() - shard.last_progress_time > kCallTimeout + kRetryWindow) break;
    }
    const TimePoint retry_time =
        clock.GetTime() + backoff.GetNextDelay(runtime_.random, kRoundJitter);
    if (shard.has_failed || retry_time - shard.last_progress_time > kRetryWindow) {
      co_return MakeShardError(assignment.id(), last_error);
    }
    co_await SleepUntil(clock, retry_time);
  }
}

size_t WriteRouter::GetWriterIndex(const proto::Shard& shard) const {
  const auto writer = writers_.find(shard.id());
  if (writer == writers_.end()) return 0;
  for (int index = 0; index < shard.replicas_size(); ++index) {
    if (shard.replicas(index).node_id() == writer->second) return index;
  }
  return 0;
}

}  // namespace waybill
