#include "router/write_router.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "common/hash.h"
#include "common/late_events.h"
#include "event/expiry.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// A replica answers or refuses a write within about two seconds, or 3.5 if its part is in flight.
constexpr Duration kCallTimeout = 5s;
// How far a call with a request_digest looks back for an earlier one: the promised minute, and the
// attempts of that call.
constexpr Duration kIdempotencyWindow = 75s;
// No new round of attempts starts this long after the shard last saved a piece of the batch.
constexpr Duration kRetryWindow = 800ms;
// After a misrouted error the other replicas would mostly give the same one, so the new topology is
// awaited first. The wait is short, because it may be the replica whose topology is outdated.
constexpr Duration kTopologyTimeout = 5ms;
// How much row data the event loop handles without a break.
constexpr size_t kMaxBytesPerEvent = kMiB;
// Small batches wait for the end of the interval if the previous one had enough of them.
constexpr Duration kLingerInterval = 4ms;
constexpr size_t kMaxLingeringRowCount = 100;
constexpr size_t kMinLingeringBatchCount = 4;
constexpr Duration kRecentWriteAge = 5s;

bool IsLateBatch(std::span<const RowView> rows, int64_t now_us) {
  const int64_t cutoff_us = now_us - kMinLateAge / 1us;
  return std::ranges::all_of(
      rows.first(std::min<size_t>(rows.size(), WriteRouter::kSampleRowCount)),
      [&](RowView row) { return row.GetTime() < cutoff_us; });
}

WriteResult MakeUnsavedResult(size_t row_count, const Status& error) {
  WriteResult result{.unsaved_indexes = std::vector<uint32_t>(row_count), .error = error};
  std::iota(result.unsaved_indexes.begin(), result.unsaved_indexes.end(), 0);
  return result;
}

void AddToken(LogIndex index, uint64_t history_id, WriteResult& result) {
  if (index <= result.token_index) return;
  result.token_index = index;
  result.token_history_id = history_id;
}

// An error that a retry cannot fix must reach the client.
void AddError(const Status& error, WriteResult& result) {
  if (!error.ok() && (result.error.ok() || !IsRetryable(error))) result.error = error;
}

void AddResult(const WriteResult& source, WriteResult& result) {
  result.inserted_count += source.inserted_count;
  result.repeated_count += source.repeated_count;
  result.duplicate_count += source.duplicate_count;
  result.uncertain_count += source.uncertain_count;
  result.has_client_writes |= source.has_client_writes;
  AddToken(source.token_index, source.token_history_id, result);
  AddError(source.error, result);
  result.unsaved_indexes.insert(result.unsaved_indexes.end(), source.unsaved_indexes.begin(),
                                source.unsaved_indexes.end());
}

// Every node with the same shards computes the same id, and so finds another node's receipt.
uint64_t ComputeWriteId(uint64_t request_digest, HashRange hash_range, uint64_t piece_index) {
  return ComputeChecksum(
      GetValueBytes(std::array{request_digest, hash_range.first, hash_range.last, piece_index}));
}

Task<std::unique_ptr<PartitionedBatch>> PartitionRows(WorkerPool& workers, std::string rows,
                                                      std::vector<uint64_t> order_versions,
                                                      SharedTopology topology) {
  const bool is_large = rows.size() > kMaxBytesPerEvent;
  auto partition = [rows = std::move(rows), order_versions = std::move(order_versions),
                    topology = std::move(topology)]() mutable {
    return std::make_unique<PartitionedBatch>(std::move(rows), *topology,
                                              std::move(order_versions));
  };
  if (!is_large) co_return partition();
  co_return co_await RunOnWorker(workers, Lane::kCompute, std::move(partition));
}

}  // namespace

struct WriteRouter::ShardWrite {
  void RecordCallEnd(const Status& status, TimePoint now) {
    --call_count;
    may_have_saved_rows |= GetWriteOutcome(status) != WriteOutcome::kNotApplied;
    if (status.ok()) {
      ++saved_piece_count;
      last_progress_time = now;
    }
    call_ended.NotifyAll();
  }

  // Removes the first unsent piece, and those that must commit after it.
  std::span<const PartitionedBatch::Piece> TakeOrderedPieces() {
    size_t count = 1;
    while (count < unsent_pieces.size() && unsent_pieces[count].continues_tie) ++count;
    return std::exchange(unsent_pieces, unsent_pieces.subspan(count)).first(count);
  }

  // Returns when a piece is saved, or no call is in flight.
  Task<> WaitForSavedPiece() {
    const uint64_t old_count = saved_piece_count;
    while (saved_piece_count == old_count && call_count > 0) co_await call_ended.Wait();
  }

  HashRange hash_range;
  std::optional<uint64_t> request_digest;
  TimePoint start_time;  // Precedes the first attempt.
  const PartitionedBatch::Piece* first_piece = nullptr;
  std::span<const PartitionedBatch::Piece> unsent_pieces;
  TimePoint last_progress_time;
  bool is_live = false;
  bool has_failed = false;
  bool may_have_saved_rows = false;
  size_t call_count = 0;  // In flight.
  uint64_t saved_piece_count = 0;
  Signal call_ended;
  std::optional<WriteWindow::Lease> lease;  // Absent if the batch has no row for the shard.
};

struct WriteRouter::BatchWrite {
  explicit BatchWrite(const Clock& clock) : clock(clock) {}
  // A client that times out cancels its batch, so no late reply will show the congestion.
  ~BatchWrite() {
    for (const ShardWrite& shard : shards) {
      if (!shard.lease || shard.lease->GetByteCount() == 0) continue;
      const TimePoint now = clock.GetTime();
      if (now - shard.last_progress_time > WriteWindow::kStallDelay) {
        shard.lease->GetWindow().RecordStall(now);
      }
    }
  }

  const Clock& clock;
  std::unique_ptr<PartitionedBatch> rows;
  std::vector<ShardWrite> shards;
  WriteResult result;
  TaskGroup senders;
};

WriteRouter::WriteRouter(Runtime& runtime, RpcClient& rpc, TopologyWatcher& topology,
                         const ClusterClock* cluster_clock)
    : runtime_(runtime), rpc_(rpc), topology_(topology), cluster_clock_(cluster_clock) {}

int64_t WriteRouter::GetClusterTimeUs() const {
  return cluster_clock_ != nullptr ? cluster_clock_->GetWallTimeUs()
                                   : runtime_.clock.GetWallTimeUs();
}

Task<WriteResult> WriteRouter::WriteRows(std::string rows, std::vector<uint64_t> order_versions,
                                         std::optional<uint64_t> request_digest) {
  if (rows.empty()) co_return WriteResult();
  const SharedTopology topology = topology_.GetTopology();
  for (const Status& status : {CheckTopology(topology), topology_.GetIsolationError()}) {
    if (!status.ok()) co_return MakeUnsavedResult(SplitRows(rows).size(), status);
  }

  last_write_time_ = runtime_.clock.GetTime();
  BatchWrite batch(runtime_.clock);
  batch.rows = co_await PartitionRows(runtime_.workers, std::move(rows), std::move(order_versions),
                                      topology);
  if (const Status status = AdmitBatch(*topology, batch); !status.ok()) {
    WriteResult result = MakeUnsavedResult(batch.rows->GetRowCount(), status);
    result.was_refused = true;
    co_return result;
  }
  if (batch.rows->GetRowCount() < kMaxLingeringRowCount) co_await LingerIfBusy();
  size_t bytes_since_yield = 0;
  for (ShardWrite& shard : batch.shards) {
    shard.request_digest = request_digest;
    shard.last_progress_time = runtime_.clock.GetTime();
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
  batch.result.was_refused = absl::IsResourceExhausted(batch.result.error) &&
                             std::ranges::none_of(batch.shards, &ShardWrite::may_have_saved_rows);
  co_return std::move(batch.result);
}

bool WriteRouter::HasRecentWrites() const {
  return last_write_time_ > runtime_.clock.GetTime() - kRecentWriteAge;
}

// The batches of one interval resume in the same event, so their frames for one writer share one
// system call and one wake-up.
Task<> WriteRouter::LingerIfBusy() {
  const TimePoint now = runtime_.clock.GetTime();
  if (now >= linger_end_time_) {
    is_lingering_ =
        small_batch_count_ >= kMinLingeringBatchCount && now < linger_end_time_ + kLingerInterval;
    small_batch_count_ = 0;
    linger_end_time_ = now + kLingerInterval;
  }
  ++small_batch_count_;
  if (is_lingering_) co_await SleepUntil(runtime_.clock, linger_end_time_);
}

Status WriteRouter::CheckSample(std::string_view sample_rows, size_t byte_count) const {
  const Topology& topology = *topology_.GetTopology();
  Range<size_t> shard_indexes = Range<size_t>::MakeEmpty();
  const std::vector<RowView> rows = SplitRows(sample_rows);
  for (const RowView row : rows) shard_indexes.Include(topology.GetShardIndex(row.GetHash()));
  if (shard_indexes.first != shard_indexes.last) byte_count /= topology.GetMessage().shards_size();
  const bool is_late = IsLateBatch(rows, GetClusterTimeUs());
  for (const RowView row : rows) {
    Status status =
        CheckCapacity(topology, topology.GetShardIndex(row.GetHash()), byte_count, is_late);
    if (absl::IsResourceExhausted(status)) return status;
  }
  return OkStatus();
}

Status WriteRouter::CheckCapacity(const Topology& topology, size_t shard_index, size_t byte_count,
                                  bool is_late) const {
  const auto& shards = topology.GetMessage().shards();
  const ShardId shard_id = shards[int(shard_index)].id();
  const auto route = routes_.find(shard_id);
  if (route == routes_.end() || route->second.GetWindow(is_late)->HasCapacity(
                                    byte_count, shards.size(), runtime_.clock.GetTime())) {
    return OkStatus();
  }
  if (route->second.GetWindow(is_late)->HasOutage(runtime_.clock.GetTime())) {
    return MakeError(StatusCode::kUnavailable, "shard {}: no write was acknowledged for {} s",
                     shard_id, WriteWindow::kOutageDelay / 1s);
  }
  return MakeError(StatusCode::kResourceExhausted,
                   "shard {} is overloaded; no event of the batch was saved", shard_id);
}

// All shards or none: the client would send the whole batch again, and waste the others' work.
// A shard with an outage fails alone, so that the others keep serving.
Status WriteRouter::AdmitBatch(const Topology& topology, BatchWrite& batch) {
  const auto& shards = topology.GetMessage().shards();
  batch.shards = std::vector<ShardWrite>(shards.size());
  const bool should_check_capacity = HasCongestedShard();
  const TimePoint now = runtime_.clock.GetTime();
  const bool is_late = IsLateBatch(batch.rows->GetRows(), GetClusterTimeUs());
  for (int index = 0; index < shards.size(); ++index) {
    const size_t byte_count = batch.rows->GetByteCount(index);
    if (byte_count == 0) continue;
    ShardWrite& shard = batch.shards[index];
    if (should_check_capacity) {
      Status status = CheckCapacity(topology, index, byte_count, is_late);
      if (absl::IsResourceExhausted(status)) return status;
      shard.has_failed = !status.ok();
      batch.result.error.Update(status);
    }
    shard.hash_range = FromProto(shards[index].hash_range());
    shard.unsent_pieces = batch.rows->GetPieces(index);
    shard.first_piece = shard.unsent_pieces.data();
    shard.is_live = !is_late;
    shard.start_time = shard.last_progress_time = now;
    shard.lease.emplace(GetRoute(shards[index].id()).GetWindow(is_late), byte_count, shards.size());
    congestion_end_time_ =
        std::max(congestion_end_time_, shard.lease->GetWindow().GetStallEndTime());
  }
  return OkStatus();
}

Task<> WriteRouter::SendPieces(BatchWrite& batch, ShardWrite& shard) {
  while (!shard.unsent_pieces.empty()) {
    for (const PartitionedBatch::Piece& piece : shard.TakeOrderedPieces()) {
      if (shard.has_failed) {
        batch.rows->AppendRowIndexes(piece, shard.hash_range, batch.result.unsaved_indexes);
      } else {
        co_await WritePiece(*batch.rows, shard, {piece, shard.hash_range}, batch.result);
      }
      shard.lease->ReleaseBytes(piece.byte_count);
    }
  }
}

Task<> WriteRouter::WritePiece(const PartitionedBatch& batch, ShardWrite& shard, PieceRows rows,
                               WriteResult& result) {
  const uint64_t write_id =
      shard.request_digest
          ? ComputeWriteId(*shard.request_digest, rows.hash_range, &rows.piece - shard.first_piece)
          : runtime_.random();
  WriteAttempts attempts{.write_id = write_id | 1};
  const auto response = co_await SendRows(batch, rows, shard, attempts);
  if (response.ok()) {
    result.inserted_count += response->inserted_count();
    if (response->earlier_inserted_count() > 0 && !attempts.has_failure &&
        !response->was_repeated()) {
      result.repeated_count += response->inserted_count();
    }
    result.duplicate_count += response->duplicate_count();
    if (MayHaveLostReceipt(*response, shard, attempts)) {
      result.uncertain_count += response->duplicate_count();
    }
    result.has_client_writes |= response->has_client_writes();
    AddToken(response->version(), response->history_id(), result);
  } else if (IsMisrouted(response.status())) {
    co_await WriteSplitPiece(batch, shard, rows, attempts, result);
  } else {
    shard.has_failed = true;
    AddError(response.status(), result);
    batch.AppendRowIndexes(rows.piece, rows.hash_range, result.unsaved_indexes);
  }
}

Task<> WriteRouter::WriteSplitPiece(const PartitionedBatch& batch, ShardWrite& shard,
                                    PieceRows rows, WriteAttempts& attempts, WriteResult& result) {
  WriteResult split_result;
  TaskGroup writes;
  for (const HashRange range : PartitionHashRange(*topology_.GetTopology(), rows.hash_range)) {
    if (!batch.HasRows(rows.piece, range)) continue;
    writes.Spawn(WritePiece(batch, shard, {rows.piece, range}, split_result));
  }
  co_await writes.WaitForAll();
  // An attempt may have committed in the shard that was split, and so left only duplicates.
  if (attempts.has_failure && split_result.inserted_count == 0 &&
      split_result.duplicate_count > 0) {
    // Its receipt does not say how many of the inserted rows are in each successor.
    StatusOr<proto::WriteResponse> receipt = absl::UnavailableError("a successor has failed");
    if (split_result.error.ok()) receipt = co_await FetchReceipt(batch, rows, shard, attempts);
    if (!receipt.ok() || MayHaveLostReceipt(*receipt, shard, attempts)) {
      split_result.uncertain_count = split_result.duplicate_count;
    } else if (const uint64_t count = receipt->earlier_inserted_count(); count > 0) {
      split_result.inserted_count = std::min(count, split_result.duplicate_count);
      split_result.duplicate_count -= split_result.inserted_count;
      split_result.uncertain_count = 0;
    }
  }
  AddResult(split_result, result);
}

// Repeats the rows of one hash, which no further split can divide.
Task<StatusOr<proto::WriteResponse>> WriteRouter::FetchReceipt(const PartitionedBatch& batch,
                                                               PieceRows rows, ShardWrite& shard,
                                                               WriteAttempts& attempts) {
  std::vector<uint32_t> indexes;
  batch.AppendRowIndexes(rows.piece, rows.hash_range, indexes);
  const uint64_t hash = batch.GetRows()[indexes.front()].GetHash();
  co_return co_await SendRows(batch, {rows.piece, {hash, hash}}, shard, attempts);
}

bool WriteRouter::MayHaveLostReceipt(const proto::WriteResponse& response, const ShardWrite& shard,
                                     const WriteAttempts& attempts) const {
  if (response.earlier_inserted_count() > 0) return false;
  Duration attempt_age = runtime_.clock.GetTime() - shard.start_time;
  if (shard.request_digest) {
    // That call may have divided the batch among other shards, so inserted rows prove nothing.
    attempt_age += kIdempotencyWindow;
  } else if (response.inserted_count() > 0 || !(attempts.has_failure || response.was_repeated())) {
    return false;
  }
  // The rate of each clock may be off by 1%.
  return response.receipt_history_us() <= uint64_t((attempt_age + attempt_age / 40) / 1us);
}

Task<StatusOr<proto::WriteResponse>> WriteRouter::SendRows(const PartitionedBatch& batch,
                                                           PieceRows rows, ShardWrite& shard,
                                                           WriteAttempts& attempts) {
  Clock& clock = runtime_.clock;
  Status last_error;
  for (Backoff backoff = kRoundBackoff;;) {
    const SharedTopology topology = topology_.GetTopology();
    CO_ASSIGN_OR_RETURN(const proto::Shard* const assignment,
                        FindShardForRange(*topology, rows.hash_range));
    const RecipientList replicas = OrderReplicas(*topology, *assignment);
    for (const Recipient recipient : replicas) {
      batch.FillRequest(rows.piece, rows.hash_range, request_);
      request_.set_is_first_attempt(last_error.ok());
      request_.set_write_id(attempts.write_id);
      request_.set_is_live(shard.is_live);
      const size_t byte_count = request_.rows().size();
      const TimePoint send_time = clock.GetTime();
      const uint64_t saved_piece_count = shard.saved_piece_count;
      ++shard.call_count;
      auto response = co_await rpc_.Call(kWriteMethod, recipient, request_, kCallTimeout);
      shard.RecordCallEnd(response.status(), clock.GetTime());
      WriteWindow& window = shard.lease->GetWindow();
      if (response.ok()) {
        // A slow writer's last responses may arrive after its successor's first one.
        if (ShardRoute& route = GetRoute(assignment->id()); send_time >= route.send_time) {
          route.writer = response->writer_node_id();
          route.send_time = send_time;
        }
        const TimePoint now = clock.GetTime();
        window.RecordAcknowledgement(byte_count, now);
        const uint64_t latency_us = (now - send_time) / 1us;
        const uint64_t delay_us = latency_us - std::min(latency_us, response->service_time_us());
        if (delay_us > WriteWindow::kTargetDelay / 1us) RecordCongestion(window);
        if (delay_us > WriteWindow::kStallDelay / 1us) window.RecordStall(now);
        co_return response;
      }
      last_error = response.status();
      attempts.has_failure = true;
      if (IsRequestError(last_error)) co_return last_error;
      if (IsOutdatedCutoffError(last_error)) {
        topology_.RequestRefresh(*topology);
        co_return last_error;
      }
      // Another replica would only forward the rows to the same overloaded writer.
      if (absl::IsResourceExhausted(last_error) && !IsSaturated(last_error)) {
        RecordCongestion(window);
        // The batch's own pieces may have filled the writer, as they would at every retry.
        co_await shard.WaitForSavedPiece();
        if (shard.saved_piece_count == saved_piece_count) {
          co_return MakeShardError(assignment->id(), last_error);
        }
        shard.last_progress_time = clock.GetTime();
        break;
      }
      if (clock.GetTime() - shard.last_progress_time > kCallTimeout + kRetryWindow) break;
      if (!IsMisrouted(last_error)) continue;
      topology_.RequestRefresh(*topology);
      if (co_await topology_.WaitForChange(*topology, clock.GetTime() + kTopologyTimeout)) break;
    }
    if (IsSaturated(last_error)) RecordCongestion(shard.lease->GetWindow());
    if (!HasReachableRecipient(replicas, rpc_)) topology_.RequestRefresh(*topology);
    const TimePoint retry_time =
        clock.GetTime() + backoff.GetNextDelay(runtime_.random, kRoundJitter);
    // Rows that waited long in the queue of a replaced shard still get a round at its successor.
    const bool has_new_route = IsMisrouted(last_error) && topology_.GetTopology() != topology;
    const Duration retry_window = has_new_route ? kCallTimeout + kRetryWindow : kRetryWindow;
    if (shard.has_failed || retry_time - shard.last_progress_time > retry_window) {
      co_return MakeShardError(assignment->id(), last_error);
    }
    co_await topology_.WaitForChange(*topology, retry_time);
  }
}

RecipientList WriteRouter::OrderReplicas(const Topology& topology,
                                         const proto::Shard& shard) const {
  size_t writer_index = 0;
  if (const auto route = routes_.find(shard.id()); route != routes_.end()) {
    // The end of the list, for a writer that is unknown or was released, rotates nothing.
    writer_index = std::ranges::find(shard.replicas(), route->second.writer,
                                     &proto::ReplicaAssignment::node_id) -
                   shard.replicas().begin();
  }
  RecipientList replicas;
  for (const auto state : {proto::REPLICA_STATE_ACTIVE, proto::REPLICA_STATE_LEAVING}) {
    AppendReachableReplicas(topology, shard, state, writer_index, rpc_, replicas);
  }
  return replicas;
}

NodeId WriteRouter::GetKnownWriter(const proto::Shard& shard) const {
  const auto route = routes_.find(shard.id());
  if (route != routes_.end() && route->second.writer != 0) return route->second.writer;
  return shard.replicas().empty() ? 0 : shard.replicas(0).node_id();
}

WriteRouter::ShardRoute& WriteRouter::GetRoute(ShardId shard_id) {
  const Topology& topology = *topology_.GetTopology();
  if (routes_.size() > size_t(topology.GetMessage().shards_size())) {
    absl::erase_if(routes_,
                   [&](const auto& route) { return topology.FindShard(route.first) == nullptr; });
  }
  return routes_[shard_id];
}

void WriteRouter::RecordCongestion(WriteWindow& window) {
  const TimePoint end_time = runtime_.clock.GetTime() + WriteWindow::kCongestionDuration;
  window.SetCongestionEndTime(end_time);
  congestion_end_time_ = std::max(congestion_end_time_, end_time);
}

}  // namespace waybill
