#include "replica/merge/attacher.h"

#include <algorithm>

#include "manifest/settings.h"

namespace waybill {
namespace {

// A commit that has lost may still succeed later, since the overlap can disappear. So it is valid
// for only this many log records, at least four seconds, and its holders keep their copies that
// long.
constexpr LogIndex kLeaseRecordCount = 1024;
// Each request renews the lease.
constexpr Duration kAdoptWaitDuration = 500ms;
constexpr Duration kAdoptTimeout = 3s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMinTransferTimeout = 10s;
// A part shares the donor's rate with the other parts in transit, for each of two peers.
constexpr uint64_t kTransferTimeFactor = 16;
// For the attaches that wait behind each other, all of which must fit into the lease.
constexpr Duration kMaxYieldDuration = 750ms;
constexpr Duration kPauseTimeout = 500ms;
constexpr Duration kJournalSyncTimeout = 10s;

}  // namespace

// An attach must run to its end, even if the caller is cancelled.
Task<Attacher::Result> Attacher::AttachParts(std::shared_ptr<AttachSource> source,
                                             StagedParts staged) {
  const Future<Result> result;
  tasks_.Spawn(RunAttach(std::move(source), std::move(staged), result));
  co_return co_await result.TakeValue();
}

Task<> Attacher::RunAttach(std::shared_ptr<AttachSource> source, StagedParts staged,
                           Future<Result> result) {
  const ShardState::WorkGuard guard = state_.BeginWork();
  const Status status = co_await context_.store.PublishParts(staged.parts);
  // Also after a failure, which may have published some of the parts.
  state_.AddPendingAttach(staged.parts, state_.GetKnownIndex() + kLeaseRecordCount);
  StatusOr<proto::CommitRequest> commit;
  if (status.ok()) commit = co_await CollectHolders(*source, staged.parts);
  Result outcome{status.ok() ? commit.status() : status};
  if (commit.ok()) {
    while (source->is_committing) co_await source->commit_ended.Wait();
    source->is_committing = true;
    co_await YieldToWriter(*source);
    const NodeId writer_id = co_await PauseWriter();
    source->last_commit_time = context_.GetTime();
    outcome = co_await CommitParts(*source, staged, *std::move(commit));
    if (writer_id != 0) co_await ResumeWriter(writer_id);
    source->is_committing = false;
    source->commit_ended.NotifyAll();
  }
  if (!outcome.has_sent_commit) state_.AbandonMerge(staged.parts);
  if (outcome.status.ok()) outcome.status = co_await WaitForJournals();
  result.SetValue(std::move(outcome));
}

Task<StatusOr<proto::CommitRequest>> Attacher::CollectHolders(const AttachSource& source,
                                                              const std::vector<PartInfo>& parts) {
  Clock& clock = context_.runtime.clock;
  proto::AdoptPartsRequest request;
  uint64_t byte_count = 0;
  for (const PartInfo& part : parts) {
    ToProto(MakeEntry(part), request.add_parts());
    byte_count += part.byte_count;
  }
  const TimePoint start_time = clock.GetTime();
  for (std::optional<TimePoint> quorum_time;;) {
    CO_RETURN_IF_ERROR(state_.CheckServing());
    if (source.should_stop()) co_return absl::CancelledError("the attach was stopped");
    const TimePoint round_time = clock.GetTime();
    request.set_max_version(state_.GetKnownIndex() + kLeaseRecordCount);
    state_.AddPendingAttach(parts, request.max_version());
    CO_RETURN_IF_ERROR(co_await CheckPartsStored(parts));
    HolderPoll poll(clock, tasks_);
    poll.AddVote(peers_.MakeOwnVote(CheckPartsStored(parts)));
    int vote_count = 1;
    for (Peer* peer : peers_.GetPeers()) {
      if (!peers_.IsUsable(*peer)) continue;
      poll.AddVote(peers_.RequestVote(kAdoptPartsMethod, *peer, request, kAdoptTimeout));
      ++vote_count;
    }
    co_await poll.WaitForAllVotes(round_time + kAdoptTimeout);
    const TimePoint now = clock.GetTime();
    if (co_await poll.WaitForQuorum(now, std::bind_front(&PeerGroup::NeedsAnotherRack, &peers_))) {
      proto::CommitRequest commit;
      poll.FillHolders(commit);
      if (!quorum_time) quorum_time = now;
      // A replica that lacks a committed part answers no read of it, so the others get as long
      // again.
      if (commit.holders_size() == vote_count || now - *quorum_time > *quorum_time - start_time) {
        *commit.mutable_added() = request.parts();
        commit.mutable_attach()->set_max_version(request.max_version());
        co_return commit;
      }
    }
    const Settings settings = FromProto(context_.topology->GetMessage().settings());
    const uint64_t rate =
        std::min(settings.min_transfer_bytes_per_second, settings.max_transfer_bytes_per_second);
    const Duration transfer_time =
        1s * (vote_count > 1 ? kTransferTimeFactor * byte_count / rate : 0);
    if (now - start_time > kMinTransferTimeout + transfer_time) {
      co_return absl::UnavailableError("no peer has confirmed the parts");
    }
    co_await SleepUntil(clock, round_time + kRetryDelay);
  }
}

// The writes that have waited for an attach need a sync and a commit without another one.
Task<> Attacher::YieldToWriter(const AttachSource& source) {
  if (peers_.GetLastWriteTime() < source.last_commit_time) co_return;
  co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kMaxYieldDuration,
      [this] { return state_.GetManifest().GetHead().GetCreator() != 0 || state_.IsRetired(); });
}

// An attach replaces the head, so an insert part in flight would lose and be quarantined.
Task<NodeId> Attacher::PauseWriter() {
  const NodeId writer_id = peers_.ChooseWriter();
  const proto::Process* const writer = context_.topology->FindProcess(writer_id);
  // Without has_waiting_writes, consecutive pauses would starve the writer.
  if (writer == nullptr || writer->binary_version().starts_with("4.0.")) co_return 0;
  (co_await SendPauseRequest(writer_id, /*should_resume=*/false)).IgnoreError();
  co_return writer_id;
}

Task<> Attacher::ResumeWriter(NodeId writer_id) {
  const auto response = co_await SendPauseRequest(writer_id, /*should_resume=*/true);
  // The next attach then yields to them.
  if (!response.ok() || response->has_waiting_writes()) peers_.RecordWrite();
}

Task<StatusOr<proto::PauseCommitsResponse>> Attacher::SendPauseRequest(NodeId writer_id,
                                                                       bool should_resume) {
  const proto::Process* const writer = context_.topology->FindProcess(writer_id);
  if (writer == nullptr || writer->rpc_address().empty()) {
    co_return MakeError(StatusCode::kUnavailable, "node {} has no address", writer_id);
  }
  proto::PauseCommitsRequest request;
  request.set_shard_id(state_.GetShardId());
  request.set_should_resume(should_resume);
  co_return co_await context_.rpc.Call(kPauseCommitsMethod, {writer->rpc_address(), writer_id},
                                       request, kPauseTimeout);
}

Task<Attacher::Result> Attacher::CommitParts(AttachSource& source, const StagedParts& staged,
                                             proto::CommitRequest commit) {
  OccupiedRanges& occupied = source.occupied;
  occupied.Update(state_.GetManifest());
  for (const PartInfo& part : staged.parts) {
    if (occupied.Overlaps(part.hash_range, part.time_range)) {
      co_return Result{absl::AbortedError("the shard has received rows of the same times")};
    }
    occupied.AddAttachedPart(part.id);
  }
  commit.mutable_attach()->set_checked_version(occupied.GetCheckedVersion());
  commit.set_commit_version(staged.commit_version);
  commit.set_head_order_version(staged.order_version);
  while (true) {
    const auto outcome = co_await session_.SendCommit(state_, commit);
    Status status = outcome.status();
    if (outcome.ok() && *outcome != proto::COMMIT_OUTCOME_COMMITTED) {
      status = MakeError(StatusCode::kAborted, "the coordinator answered {}",
                         proto::CommitOutcome_Name(*outcome));
    }
    if (outcome.ok() || absl::IsInvalidArgument(status)) {
      occupied.Update(state_.GetManifest());
      // The reply has brought every edit up to the conflict, and one of them would have listed it.
      const auto part = state_.GetUnlistedParts().find(staged.parts.front().id);
      const bool has_lost = outcome.ok() && *outcome == proto::COMMIT_OUTCOME_CONFLICT &&
                            part != state_.GetUnlistedParts().end() && !part->second.was_listed &&
                            part->second.has_seen_all_edits;
      co_return Result{status, /*has_sent_commit=*/true, /*may_have_committed=*/!has_lost};
    }
    co_await SleepFor(context_.runtime.clock, kRetryDelay);
  }
}

Task<Status> Attacher::WaitForJournals() {
  Clock& clock = context_.runtime.clock;
  proto::ConfirmRowsRequest request;
  ToProto(HashRange::MakeEmpty(), request.mutable_hash_range());
  ToProto(TimeRange::MakeEmpty(), request.mutable_time_range());
  for (const TimePoint deadline = clock.GetTime() + kJournalSyncTimeout;
       clock.GetTime() < deadline;) {
    CO_RETURN_IF_ERROR(state_.CheckServing());
    request.set_version(state_.GetVersion());
    HolderPoll poll(clock, tasks_);
    poll.AddVote(peers_.MakeOwnVote(WaitForOwnJournal(request.version())));
    for (Peer* peer : peers_.GetPeers()) {
      if (!peers_.IsUsable(*peer)) continue;
      poll.AddVote(peers_.RequestVote(kConfirmRowsMethod, *peer, request, kAdoptTimeout));
    }
    if (co_await poll.WaitForQuorum(deadline,
                                    std::bind_front(&PeerGroup::NeedsAnotherRack, &peers_))) {
      co_return OkStatus();
    }
    co_await SleepFor(clock, kRetryDelay);
  }
  co_return absl::UnavailableError("fewer than two replicas have synced the commit to a journal");
}

Task<Status> Attacher::WaitForOwnJournal(LogIndex version) {
  const bool is_synced = co_await state_.GetChangeSignal().WaitUntil(
      context_.runtime.clock, context_.GetTime() + kAdoptWaitDuration,
      [&] { return state_.HasSyncedAttaches(version); });
  co_return is_synced ? OkStatus() : absl::UnavailableError("the journal is not synced");
}

Task<Status> Attacher::AdoptParts(proto::AdoptPartsRequest request) {
  CO_RETURN_IF_ERROR(state_.CheckServing());
  std::vector<PartInfo> parts;
  for (const proto::ManifestEntry& entry : request.parts()) parts.push_back(FromProto(entry).part);
  state_.AddPendingAttach(parts, request.max_version());
  const Future<Status> result;
  TaskScope fetch;
  fetch.Spawn(FetchParts(parts, result));
  co_await result.WaitUntil(context_.runtime.clock, context_.GetTime() + kAdoptWaitDuration);
  co_return co_await CheckPartsStored(std::move(parts));
}

Task<> Attacher::FetchParts(std::vector<PartInfo> parts, Future<Status> result) {
  Status status;
  for (size_t index = 0; index < parts.size() && status.ok(); ++index) {
    status = co_await fetcher_.FetchPart(MakeEntry(parts[index]), TransferClass::kBulk);
  }
  result.SetValue(status);
}

Task<Status> Attacher::CheckPartsStored(std::vector<PartInfo> parts) {
  for (const PartInfo& part : parts) {
    const auto stored = state_.FindStoredPart(part.id);
    if (!stored || !stored->is_durable) {
      co_return MakeError(StatusCode::kUnavailable, "part {} is not stored", part.id);
    }
  }
  co_return OkStatus();
}

}  // namespace waybill
