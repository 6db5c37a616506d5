#include "router/write_router.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/hash.h"
#include "common/late_events.h"
#include "rpc/error_codec.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// A batch is classified by this many first rows.
constexpr size_t kSampleRowCount = 8;
// How much row data the event loop handles without a break.
constexpr size_t kMaxBytesPerEvent = kMiB;
// Small batches wait for the end of the interval if the previous one had enough of them.
constexpr Duration kLingerInterval = 4ms;
constexpr size_t kMaxLingeringRowCount = 100;
constexpr size_t kMinLingeringBatchCount = 4;
constexpr Duration kRecentWriteAge = 5s;
// Copying a larger share through a relay costs more than its own two messages.
constexpr size_t kMaxRelayedBytes = 16 * kKiB;
// Above the time after which a relay gives up on a shard.
constexpr Duration kRelayTimeout = 11s;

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
  // Removes the first unsent piece, and those that must commit after it.
  std::span<const PartitionedBatch::Piece> TakeOrderedPieces() {
    size_t count = 1;
    while (count < unsent_pieces.size() && unsent_pieces[count].continues_tie) ++count;
    return std::exchange(unsent_pieces, unsent_pieces.subspan(count)).first(count);
  }

  HashRange hash_range;
  const PartitionedBatch::Piece* first_piece = nullptr;
  std::span<const PartitionedBatch::Piece> unsent_pieces;
  ShardProgress progress;
  size_t call_count = 0;  // In flight.
  uint64_t saved_piece_count = 0;
  Signal call_ended;
};

struct WriteRouter::BatchWrite {
  // With a request digest, every node with the same shards computes the same id, and so finds
  // another node's receipt.
  PieceWrite MakePieceWrite(const ShardWrite& shard, const PartitionedBatch::Piece& piece,
                            HashRange hash_range) const {
    const std::array values = {id, hash_range.first, hash_range.last,
                               uint64_t(&piece - shard.first_piece)};
    return {piece, hash_range, ComputeChecksum(GetValueBytes(values)) | 1};
  }

  AttemptHistory GetHistory(const PieceWrite& write, TimePoint now) const {
    return {write.attempts.has_unknown_outcome, has_request_digest, now - start_time};
  }

  void RecordOutcome(const PieceWrite& write, const proto::WriteResponse* response,
                     TimePoint time) {
    may_have_saved_rows |= response != nullptr || write.attempts.has_unknown_outcome;
    ++(response != nullptr && response->is_idle() ? idle_response_count : busy_response_count);
    if (response != nullptr) confirmation_time = std::max(confirmation_time, time);
  }

  void FailPiece(ShardWrite& shard, const PieceWrite& write, const Status& error,
                 WriteResult& piece_result) {
    shard.progress.has_failed = true;
    if (GetReason(error) == ErrorReason::kOverloaded ||
        GetReason(error) == ErrorReason::kMergeBacklog) {
      confirmation_time = TimePoint::max();
    }
    piece_result.AddError(error);
    rows->AppendRowIndexes(write.piece, write.hash_range, piece_result.unsaved_indexes);
  }

  SharedTopology topology;
  uint64_t id = 0;  // The request digest, or else a random number.
  bool has_request_digest = false;
  proto::ErasureEvidence erasure_evidence{};
  bool is_live = false;
  bool is_relayed = false;  // In part, at least.
  bool may_have_saved_rows = false;
  size_t idle_response_count = 0;
  size_t busy_response_count = 0;
  TimePoint confirmation_time = TimePoint::min();
  TimePoint start_time;  // Precedes the first attempt.
  proto::CommitCohort cohort;
  std::unique_ptr<PartitionedBatch> rows;
  std::vector<ShardWrite> shards;
  WriteResult result;
  TaskGroup senders;
};

WriteRouter::WriteRouter(Runtime& runtime, RpcClient& rpc, TopologyWatcher& topology,
                         const ClusterClock* cluster_clock, RelayOptions relay_options)
    : runtime_(runtime),
      topology_(topology),
      cluster_clock_(cluster_clock),
      relay_options_(relay_options),
      sender_(runtime, rpc, topology),
      relays_(runtime.clock, rpc) {}

Task<WriteResult> WriteRouter::WriteRows(std::string rows, std::vector<uint64_t> order_versions,
                                         std::optional<uint64_t> request_digest, TimePoint deadline,
                                         proto::ErasureEvidence erasure_evidence,
                                         std::vector<uint64_t> commit_versions) {
  if (rows.empty()) co_return WriteResult();
  Clock& clock = runtime_.clock;
  BatchWrite batch{.topology = topology_.GetTopology(),
                   .id = request_digest ? *request_digest : runtime_.random(),
                   .has_request_digest = request_digest.has_value(),
                   .erasure_evidence = erasure_evidence};
  for (const Status& status : {CheckTopology(batch.topology), topology_.GetIsolationError()}) {
    if (!status.ok()) co_return MakeUnsavedResult(SplitRows(rows).size(), status);
  }

  last_write_time_ = clock.GetTime();
  const bool can_relay = order_versions.empty() && !request_.is_restore() &&
                         !request_.is_background() && last_write_time_ >= idle_end_time_;
  batch.rows = co_await PartitionRows(runtime_.workers, std::move(rows), std::move(order_versions),
                                      batch.topology);
  batch.rows->SetCommitVersions(std::move(commit_versions));
  if (batch.rows->GetRowCount() < kMaxLingeringRowCount) co_await LingerIfBusy();
  batch.is_live = !IsLateBatch(*batch.rows);
  batch.start_time = clock.GetTime();
  const auto& shards = batch.topology->GetMessage().shards();
  batch.shards = std::vector<ShardWrite>(shards.size());
  for (int index = 0; index < shards.size(); ++index) {
    ShardWrite& shard = batch.shards[index];
    shard.hash_range = FromProto(shards[index].hash_range());
    shard.unsent_pieces = batch.rows->GetPieces(index);
    shard.first_piece = shard.unsent_pieces.data();
    shard.progress = {deadline, batch.start_time};
  }

  if (can_relay) StartRelayedWrites(batch);
  if (!batch.is_relayed && batch.is_live) {
    batch.cohort.set_id(batch.id);
    batch.cohort.set_call_count(std::ranges::count_if(
        batch.shards, [](const ShardWrite& shard) { return !shard.unsent_pieces.empty(); }));
  }
  size_t bytes_since_yield = 0;
  for (ShardWrite& shard : batch.shards) {
    if (!shard.unsent_pieces.empty()) shard.progress.last_progress_time = clock.GetTime();
    for (size_t count = 0; count < kMaxPiecesInFlight && !shard.unsent_pieces.empty(); ++count) {
      bytes_since_yield += shard.unsent_pieces.front().byte_count;
      batch.senders.Spawn(SendPieces(batch, shard));
      if (bytes_since_yield < kMaxBytesPerEvent) continue;
      bytes_since_yield = 0;
      co_await SleepFor(clock, 1us);
    }
  }
  co_await batch.senders.WaitForAll();
  // The majority decides, because a writer that has stalled counts its backlog as a high rate.
  idle_end_time_ = batch.idle_response_count > batch.busy_response_count
                       ? clock.GetTime() + kRecentWriteAge
                       : TimePoint::min();
  if (batch.confirmation_time != TimePoint::min())
    batch.result.last_confirmation_time = batch.confirmation_time;
  std::ranges::sort(batch.result.unsaved_indexes);
  batch.result.was_refused =
      absl::IsResourceExhausted(batch.result.error) && !batch.may_have_saved_rows;
  co_return std::move(batch.result);
}

bool WriteRouter::HasRecentWrites() const {
  return last_write_time_ > runtime_.clock.GetTime() - kRecentWriteAge;
}

bool WriteRouter::IsLateBatch(const PartitionedBatch& rows) const {
  const int64_t now_us =
      cluster_clock_ != nullptr ? cluster_clock_->GetWallTimeUs() : runtime_.clock.GetWallTimeUs();
  return std::ranges::all_of(
      rows.GetRows().first(std::min(rows.GetRowCount(), kSampleRowCount)),
      [cutoff_us = now_us - kMinLateAge / 1us](RowView row) { return row.GetTime() < cutoff_us; });
}

// The batches of one interval resume in the same event, so their frames for one node share one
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

void WriteRouter::StartRelayedWrites(BatchWrite& batch) {
  const Topology& topology = *batch.topology;
  const size_t group_count = CountRelayGroups(topology, relay_options_);
  for (size_t group_index = 0; group_index < group_count; ++group_index) {
    const Range<size_t> group = GetGroupShardIndexes(group_index, group_count, batch.shards.size());
    std::vector<size_t> shard_indexes;
    for (size_t index = group.first; index <= group.last; ++index) {
      const auto pieces = batch.shards[index].unsent_pieces;
      if (pieces.size() == 1 && pieces[0].byte_count <= kMaxRelayedBytes) {
        shard_indexes.push_back(index);
      }
    }
    // A single share would cost the same two messages, but at one node for the whole group.
    if (shard_indexes.size() < (group.first == group.last ? 1 : 2)) continue;
    if (const auto relay =
            relays_.ChooseRelay(topology, topology.GetMessage().shards(int(group.first)))) {
      batch.is_relayed = true;
      batch.senders.Spawn(WriteThroughRelay(batch, *relay, std::move(shard_indexes)));
    }
  }
}

Task<> WriteRouter::WriteThroughRelay(BatchWrite& batch, Recipient relay,
                                      std::vector<size_t> shard_indexes) {
  std::vector<PieceWrite> writes;
  writes.reserve(shard_indexes.size());
  relay_request_.Clear();
  relay_request_.set_is_live(batch.is_live);
  for (const size_t shard_index : shard_indexes) {
    ShardWrite& shard = batch.shards[shard_index];
    const PieceWrite& write = writes.emplace_back(
        batch.MakePieceWrite(shard, shard.TakeOrderedPieces().front(), shard.hash_range));
    proto::RelayWriteRequest::Segment& segment = *relay_request_.add_segments();
    segment.set_first_hash(shard.hash_range.first);
    segment.set_last_hash(shard.hash_range.last);
    segment.set_write_id(write.write_id);
    segment.set_byte_count(write.piece.byte_count);
    batch.rows->AppendRows(write.piece, shard.hash_range, *relay_request_.mutable_rows());
  }
  const Duration timeout =
      std::min(kRelayTimeout, batch.shards.front().progress.deadline - batch.start_time);
  const auto response = co_await relays_.CallRelay(relay, relay_request_, timeout);

  const TimePoint now = runtime_.clock.GetTime();
  for (size_t index = 0; index < writes.size(); ++index) {
    PieceWrite& write = writes[index];
    ShardWrite& shard = batch.shards[shard_indexes[index]];
    if (!response.ok()) {
      const bool was_received = GetWriteOutcome(response.status()) != WriteOutcome::kNotApplied;
      write.attempts = {.has_unknown_outcome = was_received, .suspect_node_id = relay.node_id};
      shard.progress.last_progress_time = now;
      batch.senders.Spawn(WritePiece(batch, shard, write, batch.result));
      continue;
    }
    const proto::RelayWriteResponse::Result& result = response->results(int(index));
    write.attempts.has_unknown_outcome = result.has_unknown_outcome();
    batch.RecordOutcome(write, result.has_response() ? &result.response() : nullptr,
                        now - result.wait_ms() * 1ms);
    if (result.has_response()) {
      sender_.RecordWriter(batch.topology->GetMessage().shards(int(shard_indexes[index])).id(),
                           result.response().writer_node_id(), batch.start_time);
      batch.result.AddResponse(result.response(), batch.GetHistory(write, now));
      continue;
    }
    const Status error =
        DecodeError(result.error_code(), uint16_t(result.error_details()), result.error_message());
    // Any other error may be due to another batch's rows, or to the relay's topology or links.
    if (IsWriterOverloaded(error)) {
      batch.FailPiece(shard, write, error, batch.result);
    } else {
      batch.senders.Spawn(WritePiece(batch, shard, write, batch.result));
    }
  }
}

Task<> WriteRouter::SendPieces(BatchWrite& batch, ShardWrite& shard) {
  while (!shard.unsent_pieces.empty()) {
    for (const PartitionedBatch::Piece& piece : shard.TakeOrderedPieces()) {
      if (shard.progress.has_failed) {
        batch.rows->AppendRowIndexes(piece, shard.hash_range, batch.result.unsaved_indexes);
      } else {
        co_await WritePiece(batch, shard, batch.MakePieceWrite(shard, piece, shard.hash_range),
                            batch.result);
      }
    }
  }
}

Task<> WriteRouter::WritePiece(BatchWrite& batch, ShardWrite& shard, PieceWrite write,
                               WriteResult& result) {
  const auto response = co_await SendPiece(batch, shard, write);
  if (response.ok()) {
    result.AddResponse(*response, batch.GetHistory(write, runtime_.clock.GetTime()));
  } else if (IsMisrouted(response.status())) {
    co_await WriteSplitPiece(batch, shard, write, result);
  } else {
    batch.FailPiece(shard, write, response.status(), result);
  }
}

Task<> WriteRouter::WriteSplitPiece(BatchWrite& batch, ShardWrite& shard, PieceWrite write,
                                    WriteResult& result) {
  WriteResult split_result;
  TaskGroup writes;
  for (const HashRange range : PartitionHashRange(*topology_.GetTopology(), write.hash_range)) {
    if (!batch.rows->HasRows(write.piece, range)) continue;
    writes.Spawn(
        WritePiece(batch, shard, batch.MakePieceWrite(shard, write.piece, range), split_result));
  }
  co_await writes.WaitForAll();
  // The receipt does not say how many of the inserted rows are in each successor. It comes with a
  // repetition of the rows of one hash, which no further split can divide.
  if (write.attempts.has_unknown_outcome && split_result.MayRepeatPredecessor()) {
    StatusOr<proto::WriteResponse> receipt = absl::UnavailableError("a successor has failed");
    if (split_result.error.ok()) {
      std::vector<uint32_t> indexes;
      batch.rows->AppendRowIndexes(write.piece, write.hash_range, indexes);
      const uint64_t hash = batch.rows->GetRows()[indexes.front()].GetHash();
      write.hash_range = {hash, hash};
      receipt = co_await SendPiece(batch, shard, write);
    }
    split_result.ApplyPredecessorReceipt(receipt,
                                         batch.GetHistory(write, runtime_.clock.GetTime()));
  }
  result.AddResult(split_result);
}

Task<StatusOr<proto::WriteResponse>> WriteRouter::SendPiece(BatchWrite& batch, ShardWrite& shard,
                                                            PieceWrite& write) {
  const auto get_request = [&]() -> proto::WriteRequest& {
    batch.rows->FillRequest(write.piece, write.hash_range, request_);
    request_.set_write_id(write.write_id);
    request_.set_is_live(batch.is_live);
    request_.set_erasure_evidence(batch.erasure_evidence);
    *request_.mutable_cohort() = batch.cohort;
    return request_;
  };
  while (true) {
    const uint64_t old_count = shard.saved_piece_count;
    ++shard.call_count;
    auto response =
        co_await sender_.SendRequest(write.hash_range, get_request, shard.progress, write.attempts);
    --shard.call_count;
    shard.saved_piece_count += response.ok() ? 1 : 0;
    shard.call_ended.NotifyAll();
    batch.RecordOutcome(write, response.ok() ? &*response : nullptr, runtime_.clock.GetTime());
    if (!IsWriterOverloaded(response.status())) co_return response;
    // The batch's own pieces may have filled the writer, as they would at every retry of a client.
    while (shard.saved_piece_count == old_count && shard.call_count > 0) {
      co_await shard.call_ended.Wait();
    }
    if (shard.saved_piece_count == old_count) co_return response;
  }
}

}  // namespace waybill
