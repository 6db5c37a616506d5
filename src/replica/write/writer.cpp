#include "replica/write/writer.h"

#include <algorithm>
#include <memory>
#include <set>

#include "event/expiry.h"
#include "manifest/holder_digest.h"
#include "manifest/quorum.h"
#include "manifest/retention.h"
#include "replica/write/erased_row_check.h"

namespace waybill {
namespace {

// Each forward goes to a replica that is earlier in the takeover order.
constexpr uint32_t kMaxHopCount = 2;
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kForwardTimeout = 4s;
constexpr Duration kHandoverTimeout = 100ms;
constexpr Duration kHandoverPollInterval = 5ms;
constexpr Duration kConfirmTimeout = 500ms;
// For the receipts of a replica whose vote the quorum does not need.
constexpr Duration kReceiptTimeout = 100ms;
constexpr Duration kClientIdleDelay = 1s;
constexpr Duration kRateInterval = 250ms;
constexpr size_t kMaxInlineBytes = 256 * kKiB;

// A slow writer's refusal can bring a request here before its announcement arrives. A forward would
// then cross the slow link four times, so it is worth waiting one round trip first.
Task<> WaitForHandover(NodeContext& context, PeerGroup& peers, NodeId writer) {
  const TimePoint deadline =
      context.GetTime() + std::min(context.slowness->GetRoundTrip(writer), kHandoverTimeout);
  while (context.GetTime() + kHandoverPollInterval <= deadline && peers.ChooseWriter() == writer) {
    co_await SleepFor(context.runtime.clock, kHandoverPollInterval);
  }
}

// A row that a lost part may hold cannot be checked. The relay does not retry this error, so each
// gateway writes directly, and only the batch with that row waits for the part.
Status CheckNoRowInLostPart(const ShardState& state, const RowBatch& batch) {
  for (const auto& [key, part] : state.GetIncompletePartsByVersion()) {
    if (!part->is_unavailable || !batch.HasInputRowWithin(part->entry)) continue;
    return WithOutcome(
        MakeError(StatusCode::kInvalidArgument,
                  "a combined request has a row within the lost part {}", part->entry.part.id),
        WriteOutcome::kNotApplied);
  }
  return OkStatus();
}

// A duplicate that was found at checked_version may have been in a part whose loss has been
// accepted since. No replica then lacks a listed part, so each would count as a holder.
Status CheckNoLossSince(const ShardState& state, LogIndex checked_version) {
  const Manifest& manifest = state.GetManifest();
  if (manifest.GetLosses().empty() || checked_version >= manifest.GetFeedStartVersion()) {
    return OkStatus();
  }
  return MakeError(StatusCode::kUnavailable,
                   "shard {} may have lost a part since the duplicate check at version {:#x}",
                   state.GetShardId(), checked_version);
}

}  // namespace

Writer::Writer(NodeContext& context, ShardState& state, CoordinatorSession& session,
               PeerGroup& peers, Reconciler& reconciler)
    : context_(context),
      state_(state),
      session_(session),
      peers_(peers),
      checker_(context, state, peers, reconciler),
      committer_(context, state, session, peers, checker_),
      queue_(context.runtime.clock, "the shard's writer", 2 * context.options.write.max_group_bytes,
             kCommitTimeout / 2) {}

Task<StatusOr<proto::WriteResponse>> Writer::HandleWrite(proto::WriteRequest request,
                                                         RpcServer::Caller caller) {
  peers_.UpdateStanding();
  NodeId writer = peers_.ChooseWriter();
  if (writer != context_.node_id && !request.is_first_attempt() && request.hop_count() == 0) {
    co_await peers_.CheckSuspectedWriter(writer);
    co_await WaitForHandover(context_, peers_, writer);
    writer = peers_.ChooseWriter();
  }
  bool was_forwarded = false;
  bool has_lost_reply = false;
  // A gateway of release 3 takes a refusal's unchanged message as proof that no row was stored.
  const auto annotate_error = [&was_forwarded](const Status& error) {
    return was_forwarded && GetWriteOutcome(error) == WriteOutcome::kNotApplied
               ? AddContext(error, "the previous writer may have stored the rows")
               : error;
  };
  if (Peer* peer = peers_.FindPeer(writer)) {
    // Only a gateway's retry may have no other route. A forwarder has usually missed the handover.
    if ((request.is_first_attempt() || request.hop_count() > 0) && context_.slowness->IsSlow()) {
      co_return MakeError(StatusCode::kUnavailable, "node {} is now the writer of shard {}", writer,
                          state_.GetShardId());
    }
    if (request.hop_count() >= kMaxHopCount) {
      co_return MakeError(StatusCode::kUnavailable, "the replicas of shard {} disagree on a writer",
                          state_.GetShardId());
    }
    request.set_hop_count(request.hop_count() + 1);
    const std::string address(peers_.GetRecipient(*peer).address);
    auto response = co_await context_.rpc.Call(
        kWriteMethod, peers_.GetRecipient(*peer), request,
        std::min(kForwardTimeout, caller.GetDeadline() - context_.GetTime()));
    writer = peers_.ChooseWriter();
    if (response.ok()) co_return response;
    if (writer != context_.node_id) {
      co_return WithOutcome(response.status(), GetWriteOutcome(response.status()));
    }
    was_forwarded = true;
    has_lost_reply = !context_.rpc.IsReachable(address);
  }
  CO_RETURN_IF_ERROR(peers_.CheckCanCommit());
  const size_t byte_count = request.rows().size();
  CO_RETURN_IF_ERROR(annotate_error(CheckMergeBacklog()));
  admitted_bytes_ += byte_count;
  const auto admission = admission_times_.insert(admission_times_.end(), context_.GetTime());
  if (!request.is_background()) client_write_time_ = *admission;
  auto response = co_await WriteRows(request, caller);
  if (response.ok() && request.is_background()) {
    response->set_has_client_writes(client_write_time_ > *admission - kClientIdleDelay);
  }
  if (response.ok() && queue_.GetWaiterCount() == 0) {
    response->set_service_time_us((context_.GetTime() - *admission) / 1us);
  }
  if (GetReason(response.status()) == ErrorReason::kOverloaded &&
      GetWriteOutcome(response.status()) == WriteOutcome::kNotApplied) {
    ++context_.counters.queue_refusal_count;
    // In the words that a gateway of release 3 expects.
    response = MakeRefusal(ErrorReason::kOverloaded, "shard {} has {} bytes of writes waiting",
                           state_.GetShardId(), admitted_bytes_);
  }
  monitor_.RecordResult(response.status());
  admission_times_.erase(admission);
  admitted_bytes_ -= byte_count;
  if (!response.ok()) co_return annotate_error(response.status());
  if (has_lost_reply) response->set_was_repeated(true);
  co_return response;
}

Status Writer::CheckMergeBacklog() const {
  if (state_.IsMergeBacklogFull()) {
    const PartIndex& index = state_.GetIndex();
    ++context_.counters.merge_backlog_refusal_count;
    return MakeRefusal(ErrorReason::kMergeBacklog,
                       "shard {} has {} parts of {} bytes waiting for a merge", state_.GetShardId(),
                       index.GetInsertParts().size(), index.GetInsertPartBytes());
  }
  return OkStatus();
}

Task<StatusOr<proto::WriteResponse>> Writer::WriteRows(proto::WriteRequest& request,
                                                       const RpcServer::Caller& caller) {
  const size_t byte_count = request.rows().size();
  const AdmissionRequest admission{byte_count, request.is_live() + 2 * GetSizeClass(byte_count),
                                   caller.GetDeadline()};
  CO_RETURN_IF_ERROR(queue_.CheckCapacity(admission));
  const TimePoint arrival_time = context_.GetTime();
  const bool is_small = byte_count <= kMaxInlineBytes;
  const bool is_idle = RecordWrites(std::max(1, request.segments_size()));
  std::vector<RowBatch::Segment> segments;
  for (const proto::WriteSegment& segment : request.segments()) {
    segments.push_back({segment.write_id(), segment.byte_count()});
  }
  if (segments.empty()) segments.push_back({request.write_id(), byte_count});
  auto parse = [rows = std::move(*request.mutable_rows()), versions = request.order_versions(),
                segments = std::move(segments), hash_range = state_.GetHashRange()]() mutable {
    return RowBatch::Parse(std::move(rows), hash_range, {versions.data(), size_t(versions.size())},
                           std::move(segments));
  };
  CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<RowBatch> batch,
      is_small ? parse()
               : co_await RunOnWorker(context_.runtime.workers, Lane::kCompute, std::move(parse)));

  if (const auto& versions = request.commit_versions(); !versions.empty()) {
    CO_RETURN_IF_ERROR(batch->KeepCommitVersions({versions.data(), size_t(versions.size())}));
  }
  batch->erasure_evidence = request.erasure_evidence();
  if (request.has_erasure_check_version() ||
      batch->erasure_evidence != proto::ERASURE_EVIDENCE_CERTAIN) {
    batch->erasure_check_version = request.erasure_check_version();
  }
  CO_RETURN_IF_ERROR(CheckCutoff(*batch));
  if (!request.segments().empty()) CO_RETURN_IF_ERROR(CheckNoRowInLostPart(state_, *batch));
  const size_t segment_count = batch->GetSegments().size();
  LogIndex checked_version = 0;
  LogIndex first_checked_version = 0;
  std::optional<TimePoint> deadline;
  AdmissionQueue::Ticket ticket;
  StatusOr<GroupCommitter::InsertedCounts> inserted_counts = MakeWouldBlockError();
  while (IsWouldBlock(inserted_counts.status())) {
    const Status status = co_await checker_.CheckBatch(batch, checked_version, request.is_live(),
                                                       caller.GetDeadline());
    // The rows of a repeated check may be in a part that has lost.
    CO_RETURN_IF_ERROR(deadline ? WithOutcome(status, WriteOutcome::kUnknown) : status);
    if (first_checked_version == 0) first_checked_version = checked_version;
    if (!deadline && !batch->GetRows().empty()) {
      CO_ASSIGN_OR_RETURN(ticket, co_await queue_.Acquire(admission));
      if (caller.IsExpired(context_.GetTime())) {
        co_return MakeRefusal(ErrorReason::kOverloaded, "the caller has stopped waiting");
      }
      // Counted from here, so that a long first check is not wasted.
      deadline = std::min(context_.GetTime() + kCommitTimeout, caller.GetDeadline());
    }
    if (batch->GetRows().empty()) {
      inserted_counts = GroupCommitter::InsertedCounts(segment_count);
    } else {
      inserted_counts =
          co_await committer_.CommitBatch(batch, checked_version, arrival_time, *deadline, request);
    }
  }
  CO_RETURN_IF_ERROR(inserted_counts.status());
  std::vector<WriteReceipts::Lookup> receipts(segment_count);
  const bool has_committed = std::ranges::max(*inserted_counts) > 0;
  // The reply to a commit brings the cutoff. Without one, only a recent sync does.
  const TimePoint min_sync_time = arrival_time - kMaxCutoffAge;
  const auto has_recent_sync = [&] { return state_.GetCurrentTime() >= min_sync_time; };
  if (!has_committed && !has_recent_sync()) {
    session_.RequestCurrentTime(min_sync_time);
    co_await state_.GetChangeSignal().WaitUntil(
        context_.runtime.clock, std::min(context_.GetTime() + kCommitTimeout, caller.GetDeadline()),
        [&] { return has_recent_sync() || !session_.GetLastError().ok(); });
  }
  // Erased rows need no holder, but a shard without a quorum acknowledges nothing.
  if (!has_committed || !batch->GetStoredHashRange().IsEmpty()) {
    CO_ASSIGN_OR_RETURN(Confirmation confirmation,
                        co_await ConfirmDuplicates(*batch, checked_version));
    receipts = std::move(confirmation.receipts);
    if (confirmation.may_have_later_erasures) {
      CO_RETURN_IF_ERROR(co_await RecountErasedRows(*batch, arrival_time));
    }
    CO_RETURN_IF_ERROR(CheckNoLossSince(state_, first_checked_version));
  }
  if (!has_committed && !has_recent_sync()) {
    co_return MakeError(StatusCode::kUnavailable,
                        "the writer of shard {} has not heard from a coordinator for {} ms",
                        state_.GetShardId(), kMaxCutoffAge / 1ms);
  }
  CO_RETURN_IF_ERROR(CheckCutoff(*batch));

  proto::WriteResponse response;
  for (size_t index = 0; index < segment_count; ++index) {
    proto::WriteResponse& counts = request.segments().empty() ? response : *response.add_segments();
    FillCounts(batch->GetSegments()[index], (*inserted_counts)[index], receipts[index], counts);
    // A salvage, which reinserts the lost part itself, needs to know which rows were stored.
    counts.set_may_have_inserted_erased_rows(batch->may_have_erased_rows &&
                                             request.order_versions().empty());
  }
  if (const proto::Shard* const shard = context_.topology->FindShard(state_.GetShardId());
      shard != nullptr && request.segments().empty() && response.inserted_count() == 0) {
    response.set_holder_digest(ComputeHolderDigest(*context_.topology, *shard));
  }
  const auto token =
      context_.log_history.FindTokenPosition(state_.GetVersion(), state_.GetPosition());
  if (!token) {
    co_return MakeError(StatusCode::kUnavailable,
                        "the writer of shard {} has no log position for version {:#x} yet",
                        state_.GetShardId(), state_.GetVersion());
  }
  response.set_omitted_erasure_count(batch->omitted_erasure_count);
  response.set_version(token->index());
  response.set_history_id(token->history_id());
  response.set_writer_node_id(context_.node_id);
  response.set_is_idle(is_idle);
  response.set_was_repeated(batch->WasSent() && !has_committed);
  co_return response;
}

bool Writer::RecordWrites(size_t write_count) {
  const TimePoint now = context_.GetTime();
  if (now >= rate_interval_end_) {
    previous_write_count_ = now < rate_interval_end_ + kRateInterval ? write_count_ : 0;
    write_count_ = 0;
    rate_interval_end_ = now + kRateInterval;
  }
  write_count_ += write_count;
  // Without a configured tick, a relay's hops add latency. They pay only at a high rate, or where
  // the shard count has stretched the group interval (journal/relays.md).
  const WriteOptions& options = context_.options.write;
  const Duration tick = options.commit_tick > Duration()
                            ? options.commit_tick
                            : std::max(options.group_interval, committer_.GetGroupInterval() / 4);
  return double(std::max(write_count_, previous_write_count_)) * tick <
         options.min_relayed_writes_per_tick * kRateInterval;
}

void Writer::FillCounts(const RowBatch::Segment& segment, uint64_t inserted_count,
                        WriteReceipts::Lookup receipt, proto::WriteResponse& response) {
  if (inserted_count == segment.distinct_row_count) {
    receipt.history = Duration::max();
  } else {
    // Also without a stored row, since an earlier attempt may have been in the same commit group.
    receipt.Merge(committer_.GetReceipts().FindReceipt(segment.write_id));
  }
  // An attempt that commits leaves no row for a later one, so this receipt would be its own.
  const uint64_t earlier_count = inserted_count == 0 ? receipt.inserted_count : 0;
  response.set_inserted_count(
      std::min<uint64_t>(inserted_count + earlier_count, segment.input_row_count));
  response.set_duplicate_count(segment.input_row_count - response.inserted_count());
  response.set_erased_count(std::min(segment.erased_row_count, response.duplicate_count()));
  response.set_earlier_inserted_count(earlier_count);
  if (response.duplicate_count() > 0 && context_.topology->HasFeature(kReceiptHistoryFeature)) {
    response.set_receipt_history_us(receipt.history / 1us);
  }
}

Status Writer::CheckCutoff(const RowBatch& batch) const {
  const int64_t cutoff_us = std::max(state_.GetCutoff(), context_.topology->GetCutoff());
  const Status status = CheckNotExpired(batch.GetMinTime(), cutoff_us);
  return status.ok() ? status : MakeOutdatedCutoffError(status);
}

// The part that holds a duplicate had two holders when it committed, but may have lost one since.
Task<StatusOr<Writer::Confirmation>> Writer::ConfirmDuplicates(const RowBatch& batch,
                                                               LogIndex version) {
  proto::ConfirmRowsRequest request;
  request.set_version(version);
  // A commit would have shown that another writer has stored an erasure. Otherwise one of that
  // erasure's two holders is among the two voters.
  request.set_should_report_erasures(batch.GetRows().empty() &&
                                     !batch.GetStoredHashRange().IsEmpty() &&
                                     context_.topology->HasFeature(kErasureFeature));
  request.set_write_id(batch.GetSegments().front().write_id);
  for (const RowBatch::Segment& segment : batch.GetSegments().subspan(1)) {
    request.add_further_write_ids(segment.write_id);
  }
  ToProto(batch.GetStoredHashRange(), request.mutable_hash_range());
  ToProto(batch.GetStoredTimeRange(), request.mutable_time_range());
  // The ranges are hulls, so they can span a lost part that has none of the rows.
  for (const auto& [key, part] : state_.GetIncompletePartsByVersion()) {
    if (part->is_unavailable && !batch.HasInputRowWithin(part->entry)) {
      ToProto(part->entry.part.id, request.add_excluded_parts());
    }
  }
  // A vote may outlive this call.
  const auto confirmation = std::make_shared<Confirmation>();
  confirmation->receipts.resize(batch.GetSegments().size());
  const auto record_receipt = [confirmation](const proto::HoldResponse& response) {
    confirmation->may_have_later_erasures |= response.may_have_later_erasures();
    std::vector<WriteReceipts::Lookup>& receipts = confirmation->receipts;
    if (size_t(response.further_inserted_counts_size()) + 1 != receipts.size()) return;
    // Only a holder is known to have seen the commits up to version.
    const uint64_t history_us = response.is_holder() ? response.receipt_history_us() : 0;
    const Duration history = std::min<uint64_t>(history_us, Duration::max() / 1us) * 1us;
    receipts.front().Merge({response.inserted_count(), history});
    for (int index = 0; index < response.further_inserted_counts_size(); ++index) {
      receipts[index + 1].Merge({response.further_inserted_counts(index), history});
    }
  };
  HolderPoll poll(context_.runtime.clock, tasks_);
  poll.AddVote(peers_.MakeOwnVote(WaitUntilRowsHeld(request)));
  for (Peer* peer : peers_.GetPeers()) {
    if (!peers_.IsUsable(*peer)) continue;
    poll.AddVote(
        peers_.RequestVote(kConfirmRowsMethod, *peer, request, kCommitTimeout, record_receipt));
  }
  if (co_await poll.WaitForQuorum(context_.GetTime() + kCommitTimeout,
                                  std::bind_front(&PeerGroup::NeedsAnotherRack, &peers_))) {
    // After restarts, only the slowest replica may know of an earlier attempt.
    const Duration history = std::max(confirmation->receipts.front().history,
                                      committer_.GetReceipts().FindReceipt(0).history);
    if (history < WriteReceipts::kGenerationDuration &&
        context_.topology->HasFeature(kReceiptHistoryFeature)) {
      co_await poll.WaitForAllVotes(context_.GetTime() + kReceiptTimeout);
    }
    if (request.should_report_erasures()) {
      const proto::Shard* const shard = context_.topology->FindShard(state_.GetShardId());
      const bool may_miss_holders =
          shard == nullptr || size_t(shard->replicas_size()) > kReplicasPerShard;
      confirmation->may_have_later_erasures |=
          may_miss_holders || MayHaveLaterErasures(state_, version);
    }
    co_return *confirmation;
  }
  co_return MakeError(StatusCode::kUnavailable,
                      "fewer than two replicas of shard {} hold the events that were sent before",
                      state_.GetShardId());
}

Task<Status> Writer::RecountErasedRows(RowBatch& batch, TimePoint arrival_time) {
  // On a coarse clock, a sync with the timestamp arrival_time may have preceded the request.
  const TimePoint min_time = arrival_time + 1ns;
  session_.RequestCurrentTime(min_time);
  const bool is_counted = co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kCommitTimeout,
      [&] { return state_.GetFreshTime() >= min_time && DropErasedRows(state_, batch).ok(); });
  if (is_counted) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable,
                      "the writer of shard {} cannot confirm that it has every erasure",
                      state_.GetShardId());
}

Task<Status> Writer::WaitUntilRowsHeld(proto::ConfirmRowsRequest request) {
  std::set<PartId> excluded_parts;
  for (const proto::PartId& id : request.excluded_parts()) excluded_parts.insert(FromProto(id));
  const bool is_held = co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kConfirmTimeout, [&] {
        return state_.GetVersion() >= request.version() &&
               state_.HasSyncedAttaches(request.version()) &&
               state_.HoldsRows({0, request.version()}, FromProto(request.hash_range()),
                                FromProto(request.time_range()), excluded_parts);
      });
  if (is_held) co_return CheckNoLossSince(state_, request.version());
  co_return MakeError(StatusCode::kUnavailable, "a part of version {:#x} is missing",
                      request.version());
}

}  // namespace waybill
