#include "replica/group_committer.h"

#include "common/log.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

constexpr Duration kReplicateTimeout = 2s;
constexpr Backoff kCommitBackoff(2ms, 100ms);
// A writer that has not heard from a coordinator for this long may have been paused and replaced.
constexpr Duration kMaxManifestAge = 500ms;
constexpr Duration kSyncTimeout = 2s;
// Added to the deadline of a request whose part is in flight. A failure would only make the client
// send rows that are about to be stored.
constexpr Duration kInFlightTimeout = 1500ms;

}  // namespace

GroupCommitter::GroupCommitter(NodeContext& context, ShardState& state, CoordinatorSession& session,
                               PeerGroup& peers, DuplicateChecker& checker)
    : context_(context),
      state_(state),
      session_(session),
      peers_(peers),
      checker_(checker),
      schedule_(context.options.write),
      slow_commits_(state.GetShardId(), context.options.write.slow_commit_threshold) {}

void GroupCommitter::Start() { tasks_.Spawn(RunCommitChain()); }

Task<StatusOr<uint64_t>> GroupCommitter::CommitBatch(std::shared_ptr<RowBatch> batch,
                                                     LogIndex& checked_version,
                                                     TimePoint arrival_time, TimePoint deadline) {
  const auto submission = std::make_shared<Submission>(std::move(batch), checked_version,
                                                       arrival_time, context_.GetTime());
  queue_.push_back(submission);
  submitted_.NotifyAll();
  Clock& clock = context_.runtime.clock;
  bool is_decided = co_await submission->result.WaitUntil(clock, deadline);
  if (!is_decided && std::ranges::count(group_, submission) > 0) {
    is_decided = co_await submission->result.WaitUntil(clock, deadline + kInFlightTimeout);
  }
  if (!is_decided) {
    std::erase(queue_, submission);
    submission->result.SetValue(MakeError(StatusCode::kUnavailable,
                                          "shard {} did not commit in time", state_.GetShardId()));
  }
  checked_version = submission->checked_version;
  co_return co_await submission->result.TakeValue();
}

Task<> GroupCommitter::RunCommitChain() {
  TimePoint next_start_time = context_.GetTime();
  while (true) {
    while (queue_.empty()) co_await submitted_.Wait();
    if (context_.GetTime() < next_start_time) {
      co_await SleepUntil(context_.runtime.clock, next_start_time);
    }
    if (const Status status = co_await PrepareToCommit(); !status.ok()) {
      FailSubmissions(status);
      continue;
    }
    if (context_.GetTime() < pause_end_) {
      co_await state_.GetChangeSignal().WaitUntil(context_.runtime.clock, pause_end_);
      continue;
    }
    TakeGroup();
    if (group_.empty()) continue;
    const ShardState::WorkGuard guard = state_.BeginWork();
    peers_.BeginCommit(!IsLastWriter());
    // A full group leaves a backlog, which should not wait for the interval.
    next_start_time = context_.GetTime();
    if (queue_.empty()) {
      next_start_time += schedule_.GetInterval(context_.topology->GetMessage().shards_size(),
                                               context_.runtime.clock.GetWallTimeUs());
    }
    co_await CommitGroup();
    peers_.EndCommit();
    commit_ended_.NotifyAll();
  }
}

void GroupCommitter::PauseCommits(TimePoint end_time) {
  pause_end_ = end_time;
  state_.GetChangeSignal().NotifyAll();
}

Task<> GroupCommitter::WaitForCommit(TimePoint deadline) {
  co_await commit_ended_.WaitUntil(context_.runtime.clock, deadline,
                                   [this] { return !peers_.IsCommitting(); });
}

bool GroupCommitter::IsLastWriter() const {
  const PartId head = state_.GetLastInsertId();
  return head.GetCreator() == context_.node_id && head.incarnation == context_.incarnation;
}

// A part built on a stale head is safe, but costs a round and ends in quarantine.
Task<Status> GroupCommitter::PrepareToCommit() {
  const bool is_takeover = !IsLastWriter();
  if (is_takeover && peers_.CheckCanCommit().ok()) co_await peers_.RefreshPeers();
  const TimePoint now = context_.GetTime();
  if (is_takeover || std::max(state_.GetFreshTime(), commit_time_) < now - kMaxManifestAge) {
    const bool is_current = co_await state_.GetChangeSignal().WaitUntil(
        context_.runtime.clock, now + kSyncTimeout, [&] {
          if (state_.GetCurrentTime() >= now || !peers_.CheckCanCommit().ok()) return true;
          session_.RequestCurrentTime(now);
          return false;
        });
    if (!is_current) co_return MakeError(StatusCode::kUnavailable, "no coordinator answered");
  }
  CO_RETURN_IF_ERROR(peers_.CheckCanCommit());
  if (const NodeId writer = peers_.ChooseWriter(); writer != context_.node_id) {
    co_return MakeError(StatusCode::kUnavailable, "node {} is now the writer of shard {}", writer,
                        state_.GetShardId());
  }
  CO_RETURN_IF_ERROR(peers_.CheckDiskSpace());
  if (is_takeover && peers_.HasReturningPeer()) {
    co_return MakeError(StatusCode::kUnavailable, "a replica of shard {} is reconnecting",
                        state_.GetShardId());
  }
  if (is_takeover) {
    ++context_.counters.writer_takeover_count;
    LogInfo("taking over as the writer", {{"shard", state_.GetShardId()}});
  }
  co_return OkStatus();
}

void GroupCommitter::TakeGroup() {
  for (size_t byte_count = 0;
       !queue_.empty() && byte_count < context_.options.write.max_group_bytes; queue_.pop_front()) {
    Submission& submission = *queue_.front();
    if (submission.result.IsReady()) continue;
    if (!checker_.RecheckBatch(*submission.batch, submission.checked_version)) {
      submission.result.SetValue(MakeWouldBlockError());
    } else if (submission.batch->GetRows().empty()) {
      submission.result.SetValue(0);
    } else {
      byte_count += submission.batch->GetByteCount();
      group_.push_back(queue_.front());
    }
  }
}

Task<> GroupCommitter::CommitGroup() {
  // Read before the first suspension: this is the head that TakeGroup checked against.
  const PartId head = state_.GetManifest().GetHead();
  const LogIndex head_version = state_.GetManifest().GetHeadVersion();
  const PartIdentity identity{
      context_.topology->GetClusterId(), context_.part_ids.GenerateId(PartOrigin::kInsert),
      state_.GetHashRange(), context_.topology->GetFormats().part, state_.GetKnownIndex() + 1};
  std::vector<std::shared_ptr<RowBatch>> batches;
  size_t row_count = 0;
  for (const auto& submission : group_) {
    batches.push_back(submission->batch);
    row_count += submission->batch->GetRows().size();
  }
  trace_ = {.arrival_time = group_.front()->arrival_time,
            .submission_time = group_.front()->submission_time,
            .start_time = context_.GetTime(),
            .row_count = row_count};
  auto build = [identity, batches = std::move(batches)] {
    return BuildGroupPart(identity, batches);
  };
  const StatusOr<GroupPart> built =
      row_count <= context_.options.write.max_inline_rows
          ? build()
          : co_await RunOnWorker(context_.runtime.workers, Lane::kCompute, std::move(build));
  WAYBILL_CHECK(built.ok());
  trace_.encoding_end_time = trace_.quorum_time = context_.GetTime();

  if (co_await CommitPart(built->part, head, head_version)) {
    schedule_.RecordSync(trace_.quorum_time - trace_.encoding_end_time);
    const TimePoint end_time = context_.GetTime();
    commit_time_ = end_time;
    slow_commits_.RecordCommit(trace_, end_time);
    context_.counters.RecordCommit(trace_, end_time);
    for (size_t index = 0; index < group_.size(); ++index) {
      group_[index]->result.SetValue(built->inserted_counts[index]);
    }
  } else {
    queue_.insert(queue_.begin(), group_.begin(), group_.end());
  }
  group_.clear();
}

// Keeps to one part until its outcome is known, so that an outage leaves one undecided part on each
// replica, not one for each attempt.
Task<bool> GroupCommitter::CommitPart(std::shared_ptr<const Part> part, PartId expected_head,
                                      LogIndex expected_head_version) {
  for (Backoff backoff = kCommitBackoff; state_.GetManifest().GetHead() == expected_head;) {
    const Status status = co_await TryCommit(part, expected_head, expected_head_version);
    if (status.ok()) co_return true;
    if (state_.GetManifest().GetHead() != expected_head || state_.IsRetired()) break;
    LogDebug("a commit attempt failed",
             {{"shard", state_.GetShardId()}, {"part", part->GetInfo().id}, {"error", status}});
    if (IsRefusal(status)) peers_.SuspendCommits(status);
    if (const Status cause = peers_.CheckCanCommit(); !cause.ok()) FailSubmissions(cause);
    if (const Status cause = peers_.CheckDiskSpace(); !cause.ok()) FailSubmissions(cause);
    co_await SleepFor(context_.runtime.clock, backoff.GetNextDelay());
  }
  co_return state_.GetManifest().GetHead() == part->GetInfo().id;
}

Task<Status> GroupCommitter::TryCommit(std::shared_ptr<const Part> part, PartId expected_head,
                                       LogIndex expected_head_version) {
  ++trace_.attempt_count;
  HolderPoll poll(context_.runtime.clock, tasks_);
  poll.AddVote(peers_.MakeOwnVote(StorePart(part, expected_head_version)));
  for (Peer* peer : peers_.GetPeers()) {
    if (!peers_.IsReachable(*peer)) continue;
    proto::ReplicateRequest request;
    request.mutable_part()->assign(part->GetMemoryBytes());
    request.set_expected_head_version(expected_head_version);
    poll.AddVote(
        peers_.RequestVote(kReplicateMethod, *peer, std::move(request), kReplicateTimeout));
  }
  if (!co_await poll.WaitForQuorum(context_.GetTime() + kReplicateTimeout)) {
    co_return MakeError(StatusCode::kUnavailable, "too few replicas synced the part");
  }

  trace_.quorum_time = context_.GetTime();
  proto::CommitRequest request;
  const PartInfo& info = part->GetInfo();
  ToProto(MakeEntry(info), request.add_added());
  ToProto(expected_head, request.mutable_expected_head());
  poll.FillHolders(request);
  CO_ASSIGN_OR_RETURN(const auto outcome, co_await session_.SendCommit(state_, std::move(request)));
  if (outcome == proto::COMMIT_OUTCOME_COMMITTED) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "the coordinator answered {}",
                      proto::CommitOutcome_Name(outcome));
}

Task<Status> GroupCommitter::StorePart(std::shared_ptr<const Part> part,
                                       LogIndex expected_head_version) {
  const auto stored = state_.AddInsertPart(std::move(part), expected_head_version);
  const Status status =
      stored.ok() ? co_await context_.store.WaitUntilDurable(*stored) : stored.status();
  // The peers can commit this part, but a writer that lacks it cannot check the next one. A
  // full disk moves the writer role already, and must leave the replica able to commit merges.
  if (!context_.store.GetDiskSpace().IsFull() &&
      (status.code() == StatusCode::kResourceExhausted || IsFileAccessError(status))) {
    peers_.SuspendCommits(status);
  }
  co_return status;
}

void GroupCommitter::FailSubmissions(const Status& error) {
  for (const auto& submission : group_) submission->result.SetValue(error);
  for (const auto& submission : queue_) submission->result.SetValue(error);
  queue_.clear();
}

}  // namespace waybill
