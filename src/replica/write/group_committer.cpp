#include "replica/write/group_committer.h"

#include <algorithm>
#include <optional>

#include "common/log.h"
#include "manifest/pending_parts.h"
#include "replica/write/conditional_erasures.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

// Stretches the group interval in a large cluster, so that the coordinator gets at most one commit
// in this time. It answers more slowly at a higher rate (journal/commit-pipeline.md).
constexpr Duration kMinClusterCommitInterval = 200us;
constexpr Backoff kCommitBackoff(2ms, 100ms);
// A writer that has not heard from a coordinator for this long may have been paused and replaced.
constexpr Duration kMaxManifestAge = 500ms;
constexpr Duration kSyncTimeout = 2s;
// A writer commits through a relay until that has sent nothing for this long. It is below the time
// in which the gateways replace a silent one.
constexpr Duration kRelayExpiry = 100ms;
// Added to the deadline of a request whose part is in flight. A failure would only make the client
// send rows that are about to be stored.
constexpr Duration kInFlightTimeout = 1500ms;

// Leaves a row its commit version only if no feed cursor can miss it. A restoring shard has no
// cursor. No page passes a pending part, and its resolution ends every cursor and replaces the
// head, so the decision holds for a part that is built on the current head.
void DropUnsafeCommitVersions(const Topology& topology, const ShardState& state, RowBatch& batch) {
  if (!batch.HasCommitVersions() || batch.erasure_evidence != proto::ERASURE_EVIDENCE_CERTAIN ||
      state.IsRestoring()) {
    return;
  }
  const bool resets_feed = ResetsFeedAtResolution(topology);
  const auto& pending_parts = state.GetManifest().GetPendingParts();
  auto match = pending_parts.end();
  batch.DropCommitVersions([&](RowView row) {
    if (!resets_feed) return true;
    const auto has_row = [row](const auto& element) {
      return element.second.visible_range.Contains(row.GetHash()) &&
             element.second.part.time_range.Contains(row.GetTime());
    };
    if (match == pending_parts.end() || !has_row(*match)) {
      match = std::ranges::find_if(pending_parts, has_row);
    }
    return match == pending_parts.end();
  });
}

}  // namespace

GroupCommitter::GroupCommitter(NodeContext& context, ShardState& state, CoordinatorSession& session,
                               PeerGroup& peers, DuplicateChecker& checker)
    : context_(context),
      state_(state),
      session_(session),
      peers_(peers),
      checker_(checker),
      chain_(context, state, session, peers),
      slow_commits_(state.GetShardId(), context.options.write.slow_commit_threshold) {}

void GroupCommitter::Start() { tasks_.Spawn(FormGroups()); }

Task<StatusOr<GroupCommitter::InsertedCounts>> GroupCommitter::CommitBatch(
    std::shared_ptr<RowBatch> batch, LogIndex& checked_version, TimePoint arrival_time,
    TimePoint deadline, const proto::WriteRequest& request) {
  const auto submission = std::make_shared<Submission>(
      std::move(batch), checked_version, arrival_time, context_.GetTime(), request.cohort());
  FollowRelay(request);
  queue_.push_back(submission);
  changed_.NotifyAll();
  Clock& clock = context_.runtime.clock;
  bool is_decided = co_await submission->result.WaitUntil(clock, deadline);
  if (!is_decided && std::ranges::count(in_flight_, submission) > 0) {
    is_decided = co_await submission->result.WaitUntil(clock, deadline + kInFlightTimeout);
  }
  if (!is_decided) {
    std::erase(queue_, submission);
    submission->result.SetValue(MakeError(StatusCode::kUnavailable,
                                          "shard {} did not commit in time", state_.GetShardId()));
  }
  checked_version = submission->checked_version;
  StatusOr<InsertedCounts> result = co_await submission->result.TakeValue();
  if (GetWriteOutcome(result.status()) == WriteOutcome::kNotApplied &&
      submission->batch->WasSent()) {
    // Unlike the refusal itself, this does not tell a gateway that nothing was stored.
    co_return AddContext(result.status(), "the commit is undecided");
  }
  co_return result;
}

// Commits through two relays would overtake each other, so a second one waits for the first's
// expiry.
void GroupCommitter::FollowRelay(const proto::WriteRequest& request) {
  if (request.relay_node_id() == 0) return;
  if (!HasRelay()) route_ = {request.relay_node_id()};
  if (request.relay_node_id() != route_.relay_node_id) return;
  relay_time_ = context_.GetTime();
  if (!request.is_live()) return;
  route_.relay_tick = std::max(route_.relay_tick, request.relay_tick());
  has_relay_tick_ = true;
}

bool GroupCommitter::HasRelay() const { return relay_time_ > context_.GetTime() - kRelayExpiry; }

Task<> GroupCommitter::FormGroups() {
  TimePoint next_start_time = context_.GetTime();
  while (true) {
    while (!CanStartGroup()) co_await changed_.Wait();
    // A relay's ticks replace the writer's own intervals.
    if (!has_relay_tick_ && context_.GetTime() < next_start_time) {
      co_await changed_.WaitUntil(context_.runtime.clock, next_start_time,
                                  [this] { return has_relay_tick_; });
      continue;
    }
    if (const Status status = co_await PrepareToCommit(); !status.ok()) {
      FailQueuedSubmissions(status);
      continue;
    }
    if (context_.GetTime() < pause_end_) {
      co_await state_.GetChangeSignal().WaitUntil(context_.runtime.clock, pause_end_);
      continue;
    }
    if (!CanStartGroup()) continue;
    const bool is_relay_tick = std::exchange(has_relay_tick_, false);
    SubmissionQueue group = TakeGroup();
    if (group.empty()) {
      co_await changed_.Wait();
      continue;
    }
    // A full group leaves a backlog, which should not wait for the interval.
    if (queue_.empty()) next_start_time = GetNextStartTime();
    // Other rows should join the next tick, and not start a group just before it.
    if (is_relay_tick && queue_.empty()) {
      next_start_time = context_.GetTime() + GetGroupInterval() * 3 / 2;
    }
    co_await StartGroup(std::move(group));
    if (const Duration delay = state_.GetMergeBacklog().GetCommitDelay(); delay > Duration()) {
      co_await SleepFor(context_.runtime.clock, delay);
    }
  }
}

// A takeover may lose, and a handover waits for an empty chain, so neither extends it.
bool GroupCommitter::CanStartGroup() const {
  return !queue_.empty() && chain_.CanAddLink() &&
         (chain_.IsEmpty() || (IsLastWriter() && !peers_.IsAboutToLeave()));
}

Duration GroupCommitter::GetGroupInterval() const {
  const WriteOptions& options = context_.options.write;
  if (options.commit_tick > Duration()) return options.commit_tick;
  const int shard_count = context_.topology->GetMessage().shards_size();
  return std::max(options.group_interval, shard_count * kMinClusterCommitInterval);
}

TimePoint GroupCommitter::GetNextStartTime() const {
  const Duration interval = GetGroupInterval();
  const bool is_aligned = context_.options.write.commit_tick > Duration();
  return context_.GetTime() + interval -
         (is_aligned ? context_.runtime.clock.GetWallTimeUs() * 1us % interval : Duration());
}

void GroupCommitter::PauseCommits(TimePoint end_time) {
  pause_end_ = end_time;
  state_.GetChangeSignal().NotifyAll();
}

Task<> GroupCommitter::WaitForCommit(TimePoint deadline) {
  co_await changed_.WaitUntil(context_.runtime.clock, deadline,
                              [this] { return !peers_.IsCommitting(); });
}

bool GroupCommitter::IsLastWriter() const {
  const PartId head = state_.GetLastInsertId();
  return head.GetCreator() == context_.node_id && head.incarnation == context_.incarnation;
}

// A part built on a stale head is safe, but costs a round and ends in quarantine.
Task<Status> GroupCommitter::PrepareToCommit() {
  const bool is_takeover = !IsLastWriter();
  // A handover brings the head with it, and no other replica contends.
  const bool may_have_rival = is_takeover && !peers_.IsNamedSuccessor();
  if (may_have_rival && peers_.CheckCanCommit().ok()) co_await peers_.RefreshPeers();
  const TimePoint now = context_.GetTime();
  // The cutover may still be on its way into the log, and a sync is appended after it.
  const bool follows_pause = pause_end_ <= now && state_.GetCurrentTime() < pause_end_;
  if (may_have_rival || follows_pause ||
      std::max(state_.GetFreshTime(), contact_time_) < now - kMaxManifestAge) {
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

GroupCommitter::SubmissionQueue GroupCommitter::TakeGroup() {
  SubmissionQueue group;
  size_t byte_count = 0;
  const auto has_erasures = [](const auto& submission) {
    return submission->batch->HasInputErasures();
  };
  const bool has_erasure_batch =
      std::ranges::any_of(queue_, has_erasures) || std::ranges::any_of(in_flight_, has_erasures);
  const auto has_erasure_conflict = [&](const RowBatch& batch) {
    const auto must_follow = [&](const auto& other) {
      return MustAwaitCommit(batch, *other->batch);
    };
    const auto conflicts = [&](const auto& other) {
      return HasErasureConflict(batch, *other->batch);
    };
    return has_erasure_batch &&
           (std::ranges::any_of(in_flight_, must_follow) || std::ranges::any_of(group, conflicts));
  };
  for (std::shared_ptr<Submission>& submission : std::exchange(queue_, {})) {
    if (submission->result.IsReady()) continue;
    RowBatch& batch = *submission->batch;
    const bool has_room = byte_count < context_.options.write.max_group_bytes;
    if (has_room && !checker_.RecheckBatch(batch, submission->checked_version)) {
      submission->result.SetValue(MakeWouldBlockError());
    } else if (batch.GetRows().empty()) {
      submission->result.SetValue(InsertedCounts(batch.GetSegments().size()));
    } else if (!has_room || chain_.ContainsAnyRow(batch) || has_erasure_conflict(batch)) {
      queue_.push_back(std::move(submission));
    } else {
      DropUnsafeCommitVersions(*context_.topology, state_, batch);
      byte_count += batch.GetByteCount();
      group.push_back(std::move(submission));
    }
  }
  return group;
}

Task<> GroupCommitter::StartGroup(SubmissionQueue group) {
  const ShardState::WorkGuard guard = state_.BeginWork();
  peers_.BeginCommit(!IsLastWriter());
  // Before the first suspension, while the manifest is the one that TakeGroup checked against.
  const auto link = chain_.AddLink();
  if (HasRelay()) link->route = route_;
  CommitTrace& trace = link->trace = {.arrival_time = group.front()->arrival_time,
                                      .submission_time = group.front()->submission_time,
                                      .start_time = context_.GetTime()};
  std::vector<std::shared_ptr<RowBatch>> batches;
  for (const auto& submission : group) {
    // The shards combine several direct writes differently, so their cohorts would stay incomplete.
    if (submission->cohort.call_count() > 0 && (group.size() == 1 || HasRelay())) {
      link->cohort = submission->cohort;
    }
    in_flight_.push_back(submission);
    submission->batch->MarkSent();
    batches.push_back(submission->batch);
    trace.row_count += submission->batch->GetRows().size();
  }
  auto build = [identity = link->identity, order_version = link->order_version,
                batches = std::move(batches)] {
    return BuildGroupPart(identity, batches, order_version);
  };
  StatusOr<GroupPart> built =
      trace.row_count <= context_.options.write.max_inline_rows
          ? build()
          : co_await RunOnWorker(context_.runtime.workers, Lane::kCompute, std::move(build));
  WAYBILL_CHECK(built.ok());
  link->part = built->part;
  link->identity.commit_version = built->commit_version;
  link->order_version = built->order_version;
  auto inserted_count = built->inserted_counts.begin();
  for (const auto& submission : group) {
    for (const RowBatch::Segment& segment : submission->batch->GetSegments()) {
      const uint64_t count = *inserted_count++;
      if (segment.write_id != 0 && count > 0) link->receipts.push_back({segment.write_id, count});
    }
  }
  trace.encoding_end_time = trace.quorum_time = context_.GetTime();
  tasks_.Spawn(CommitGroup(std::move(group), link, std::move(built->inserted_counts)));
}

// Keeps to one part until its outcome is known, so that an outage leaves one chain of undecided
// parts on each replica, not one for each attempt.
Task<> GroupCommitter::CommitGroup(SubmissionQueue group, CommitChain::LinkHandle link,
                                   std::vector<uint64_t> inserted_counts) {
  const ShardState::WorkGuard guard = state_.BeginWork();
  for (Backoff backoff = kCommitBackoff; chain_.IsUndecided(link);) {
    const Status status = co_await chain_.TryCommit(link);
    if (status.ok() || !chain_.IsUndecided(link) || state_.IsRetired()) break;
    LogDebug("a commit attempt failed",
             {{"shard", state_.GetShardId()}, {"part", link->identity.id}, {"error", status}});
    HandleFailedAttempt(status);
    co_await SleepFor(context_.runtime.clock, backoff.GetNextDelay());
  }
  const CommitTrace trace = link->trace;
  const auto first = std::ranges::find(in_flight_, group.front());
  in_flight_.erase(first, first + std::ssize(group));
  if (chain_.FinishLink(link)) {
    const TimePoint now = context_.GetTime();
    // A slow coordinator's answers are further apart, and a sync before each commit would double
    // the latency (journal/starvation.md).
    contact_time_ = now + 2 * (now - trace.quorum_time);
    slow_commits_.RecordCommit(trace, now);
    context_.counters.RecordCommit(trace, now);
    auto first_count = inserted_counts.begin();
    for (const auto& submission : group) {
      const auto end = first_count + std::ssize(submission->batch->GetSegments());
      submission->result.SetValue(InsertedCounts(std::exchange(first_count, end), end));
    }
  } else {
    queue_.insert(queue_.begin(), group.begin(), group.end());
  }
  if (chain_.IsEmpty()) peers_.EndCommit();
  changed_.NotifyAll();
}

void GroupCommitter::HandleFailedAttempt(const Status& error) {
  if (IsRefusal(error)) peers_.SuspendCommits(error);
  Status cause = peers_.CheckCanCommit();
  cause.Update(peers_.CheckDiskSpace());
  if (cause.ok()) return;
  for (const auto& submission : in_flight_) submission->result.SetValue(cause);
  FailQueuedSubmissions(cause);
}

void GroupCommitter::FailQueuedSubmissions(const Status& error) {
  for (const auto& submission : std::exchange(queue_, {})) submission->result.SetValue(error);
}

}  // namespace waybill
