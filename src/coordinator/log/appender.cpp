#include "coordinator/log/appender.h"

#include <algorithm>

#include "common/log.h"

namespace waybill {
namespace {

constexpr size_t kMaxWaiterCount = 65536;
constexpr Duration kMaxSharingDelay = 50ms;
// Longer than an etcd leader election, which callers should simply wait out.
constexpr Duration kMinLogTimeout = 600ms;
constexpr Duration kMaxLogTimeout = 4800ms;
// A command waits for the append in flight and then for its own; the timeout is twice that.
constexpr int kLogTimeoutFactor = 4;
// The timeout once the log has been silent for log_timeout_.
constexpr Duration kOutageTimeout = 50ms;
constexpr Duration kRetryDelay = 20ms;
// An idle appender only needs to notice that it has been replaced.
constexpr Duration kAppenderPollInterval = 500ms;

}  // namespace

Appender::Appender(Runtime& runtime, CoordinationLog& log, LogFollower& follower,
                   const CoordinatorOptions& options)
    : runtime_(runtime),
      log_(log),
      follower_(follower),
      address_(options.advertised_address),
      min_append_interval_(options.min_append_interval),
      max_appends_in_flight_(options.max_appends_in_flight),
      checkpoint_writer_(options.checkpoint_interval_records),
      history_id_(MakeHistoryId()),
      log_timeout_(kMinLogTimeout, kMaxLogTimeout, kLogTimeoutFactor) {}

Task<Status> Appender::SubmitCommand(Urgency urgency, Command command) {
  CO_RETURN_IF_ERROR(follower_.GetStopStatus());
  if (follower_.GetState().IsInitialized() && urgency != Urgency::kOfflineFinalize) {
    CO_RETURN_IF_ERROR(CheckIsServed(follower_.GetState().GetTopology()->GetMessage()));
  }
  if (waiter_count_ >= kMaxWaiterCount) {
    co_return MakeError(StatusCode::kResourceExhausted, "coordinator {} has {} waiting requests",
                        address_, waiter_count_);
  }
  Waiter waiter(urgency, command, waiter_count_);
  queue_.push_back(waiter);
  should_end_chain_ |= urgency == Urgency::kPriority;

  const TimePoint now = runtime_.clock.GetTime();
  TimePoint append_time = now;
  if (urgency == Urgency::kDelayable && IsActive()) append_time += kMaxSharingDelay;
  if (urgency == Urgency::kIncomplete && IsActive()) append_time += min_append_interval_;
  if (append_time < append_time_) {
    append_time_ = append_time;
    wake_up_.NotifyAll();
  }
  const TimePoint deadline = std::max(
      unanswered_since_.value_or(append_time) + log_timeout_.GetTimeout(now), now + kOutageTimeout);
  co_await waiter.completed.WaitUntil(runtime_.clock, deadline);
  if (waiter.result) co_return *waiter.result;
  co_return MakeError(StatusCode::kDeadlineExceeded, "coordinator {} cannot reach etcd: {}",
                      address_,
                      last_log_error_.ok() ? "no reply yet" : GetMessage(last_log_error_));
}

Task<> Appender::SuspendAppends(Duration drain_timeout) {
  ++suspension_count_;
  co_await access_finished_.WaitUntil(runtime_.clock, runtime_.clock.GetTime() + drain_timeout,
                                      [this] { return pending_appends_.empty(); });
}

void Appender::ResumeAppends() {
  --suspension_count_;
  has_unread_records_ = true;
  wake_up_.NotifyAll();
}

Task<> Appender::RunLoop() {
  Clock& clock = runtime_.clock;
  while (!follower_.HasFatalError()) {
    if (!follower_.GetStopStatus().ok()) {
      CompleteWaiters(queue_, follower_.GetStopStatus());
      unanswered_since_.reset();
    }
    Status status;
    if (clock.GetTime() >= GetAppendTime()) {
      status = co_await CatchUpAndAppend();
    } else if (clock.GetTime() >= GetPollTime()) {
      status = (co_await ReadRecords()).status();
    } else {
      co_await wake_up_.WaitUntil(clock, std::min(GetAppendTime(), GetPollTime()));
      continue;
    }
    last_access_time_ = clock.GetTime();
    access_finished_.NotifyAll();
    if (status.ok() || follower_.HasFatalError()) continue;
    if (last_log_error_.ok()) LogWarning("cannot access the log", {{"error", status}});
    last_log_error_ = status;
    co_await SleepFor(clock, kRetryDelay);
  }
  CompleteWaiters(queue_, follower_.GetStopStatus());
}

TimePoint Appender::GetAppendTime() const {
  if (suspension_count_ > 0) return TimePoint::max();
  // An appender retries without callers too, so that it knows when an outage has ended.
  if (unanswered_since_ && IsActive()) return *unanswered_since_;
  return queue_.empty() ? TimePoint::max() : std::max(append_time_, earliest_append_time_);
}

TimePoint Appender::GetPollTime() const {
  if (has_unread_records_) return last_access_time_;
  if (!IsActive() || !follower_.GetStopStatus().ok()) {
    return last_access_time_ + runtime_.clock.GetCheckInterval(kTickInterval);
  }
  return queue_.empty() ? last_access_time_ + kAppenderPollInterval : TimePoint::max();
}

Task<StatusOr<bool>> Appender::ReadRecords() {
  const ClusterState& state = follower_.GetState();
  const LogIndex previous_index = state.GetIndex();
  const uint64_t previous_history_id = state.GetHistoryId();
  const TimePoint start_time = runtime_.clock.GetTime();
  CO_ASSIGN_OR_RETURN(has_unread_records_, co_await follower_.ReadRecords());
  log_timeout_.RecordAnswer(start_time, runtime_.clock.GetTime());
  if (!unanswered_since_) last_log_error_ = OkStatus();
  if (state.GetIndex() == previous_index || IsActive()) co_return has_unread_records_;

  unanswered_since_.reset();  // Another coordinator has appended, so the log works.
  if (state.GetHistoryId() != previous_history_id) {
    LogInfo("another coordinator is appending", {{"peer", state.GetAppenderAddress()}});
    history_id_ = MakeHistoryId();
    RedirectWaiters();
  }
  co_return has_unread_records_;
}

Task<Status> Appender::CatchUpAndAppend() {
  const ClusterState& state = follower_.GetState();
  if (!unanswered_since_) unanswered_since_ = runtime_.clock.GetTime();
  if (!IsActive() || state.GetIndex() < latest_head_.index) {
    const uint64_t expected_history_id = state.GetHistoryId();
    bool should_read = true;
    while (should_read && follower_.GetStopStatus().ok()) {
      CO_ASSIGN_OR_RETURN(should_read, co_await ReadRecords());
      if (!IsActive() && state.GetHistoryId() != expected_history_id) co_return OkStatus();
      should_read &= state.GetIndex() < latest_head_.index;
    }
    CO_RETURN_IF_ERROR(follower_.GetStopStatus());
    if (!unanswered_since_) unanswered_since_ = runtime_.clock.GetTime();
  }
  // If the reads were stale, this loses the guard, but it still notices a regressed head.
  co_return co_await RunAppendChain();
}

Task<Status> Appender::RunAppendChain() {
  for (StartAppend(); !pending_appends_.empty();) {
    if (pending_appends_.front().result) {
      CO_RETURN_IF_ERROR(FinishAppend());
    } else if (runtime_.clock.GetTime() >= GetChainTime()) {
      StartAppend();
    } else {
      co_await wake_up_.WaitUntil(runtime_.clock, GetChainTime());
    }
  }
  co_return OkStatus();
}

TimePoint Appender::GetChainTime() const {
  const bool can_chain = !queue_.empty() && !should_end_chain_ && suspension_count_ == 0 &&
                         CanChangeCluster() && pending_appends_.size() < max_appends_in_flight_ &&
                         pending_appends_.back().builder->CanPrecedeChainedRecord();
  return can_chain ? std::max(append_time_, earliest_append_time_) : TimePoint::max();
}

void Appender::StartAppend() {
  const ClusterState& state = follower_.GetState();
  std::vector<const RecordBuilder*> predecessors;
  uint64_t previous_checksum = state.GetRecordChecksum();
  for (const PendingAppend& earlier : pending_appends_) {
    predecessors.push_back(&*earlier.builder);
    previous_checksum = earlier.checksum;
  }
  PendingAppend& pending = pending_appends_.emplace_back();
  pending.start_time = runtime_.clock.GetTime();
  pending.is_chained = !predecessors.empty();
  earliest_append_time_ =
      std::max(earliest_append_time_ + min_append_interval_, pending.start_time);
  RecordBuilder& builder =
      pending.builder.emplace(state, std::move(predecessors), previous_checksum);
  FillRecord(pending);
  if (!builder.CanFinish()) {
    unanswered_since_.reset();
    CompleteWaiters(pending.waiters, absl::UnavailableError("the cluster is not initialized"));
    return pending_appends_.pop_back();
  }
  // A node may have learned of a predecessor from another coordinator, before this one has.
  if (pending.is_chained && !builder.GetHistoryMismatch().ok()) return RequeueLastAppend();

  proto::LogRecord& record = builder.FinishRecord(history_id_, runtime_.random(), address_);
  follower_.GetConfirmation().FillRecord(record);
  // An older release may still continue the log after the first steps of an offline finalize.
  pending.has_checkpoint_work =
      (!state.IsInitialized() || IsServed(state.GetTopology()->GetMessage())) &&
      std::ranges::none_of(pending_appends_, &PendingAppend::has_checkpoint_work);
  LogAppend append = pending.has_checkpoint_work ? checkpoint_writer_.MakeAppend(state, record)
                                                 : MakePlainAppend(record);
  pending.record = &record;
  pending.checksum = ComputeChecksum(append.record);
  pending.call.Spawn(SendAppend(pending, std::move(append)));
}

Task<> Appender::SendAppend(PendingAppend& pending, LogAppend append) {
  const StatusOr<AppendResult>& result =
      pending.result.emplace(co_await log_.Append(std::move(append)));
  should_end_chain_ |= !result.ok() || !result->is_appended;
  wake_up_.NotifyAll();
}

Status Appender::FinishAppend() {
  PendingAppend& pending = pending_appends_.front();
  const StatusOr<AppendResult> result = *pending.result;
  const bool was_active = IsActive();
  if (result.ok()) {
    const Duration latency = runtime_.clock.GetTime() - pending.start_time;
    append_latencies_.Record(latency);
    log_timeout_.RecordAnswer(pending.start_time, runtime_.clock.GetTime());
    unanswered_since_.reset();
    last_log_error_ = OkStatus();
  }
  if (!result.ok() || !result->is_appended) {
    const bool was_chained = pending.is_chained;
    while (!pending_appends_.empty()) RequeueLastAppend();
    // The next guarded write settles the outcome. The head that a chained append returns proves
    // nothing, because etcd may have applied it before its predecessor.
    if (!result.ok() || was_chained) {
      ++(result.ok() ? broken_chain_count_ : failed_append_count_);
      return result.status();
    }
    follower_.CheckHead(result->head);
    has_unread_records_ = true;
    if (std::exchange(latest_head_, result->head) == result->head) {
      return MakeError(StatusCode::kUnavailable, "reads lag behind the log's head {}",
                       result->head.index);
    }
    if (!was_active) RedirectWaiters();
    return OkStatus();
  }

  if (!was_active) {
    ++takeover_count_;
    LogInfo("started to append", {{"record", pending.record->index()}});
  }
  latest_head_ = result->head;
  has_unread_records_ = false;
  if (pending.has_checkpoint_work) checkpoint_writer_.ConfirmAppend();
  follower_.ApplyAppendedRecord(*pending.record, pending.checksum);
  CompleteWaiters(pending.waiters, follower_.GetStopStatus());
  pending_appends_.pop_front();
  if (!pending_appends_.empty()) unanswered_since_ = pending_appends_.front().start_time;
  return OkStatus();
}

void Appender::FillRecord(PendingAppend& pending) {
  should_end_chain_ = false;
  for (const bool is_priority_pass : {true, false}) {
    for (auto next = queue_.begin(); next != queue_.end();) {
      const auto waiter = next++;
      if ((waiter->urgency == Urgency::kPriority) != is_priority_pass) continue;
      should_end_chain_ |= is_priority_pass;
      if (waiter->command(*pending.builder))
        pending.waiters.splice(pending.waiters.end(), queue_, waiter);
    }
  }
  append_time_ = queue_.empty() ? TimePoint::max() : runtime_.clock.GetTime();
}

void Appender::RequeueLastAppend() {
  queue_.splice(queue_.begin(), pending_appends_.back().waiters);
  pending_appends_.pop_back();
  should_end_chain_ = true;
  append_time_ = runtime_.clock.GetTime();
}

void Appender::RedirectWaiters() {
  const Status error = absl::AbortedError("another coordinator is appending");
  for (PendingAppend& pending : pending_appends_) CompleteWaiters(pending.waiters, error);
  CompleteWaiters(queue_, error);
  append_time_ = TimePoint::max();
}

void Appender::CompleteWaiters(WaiterList& waiters, const Status& result) {
  waiters.clear_and_dispose([&](Waiter* waiter) {
    waiter->result = result;
    waiter->completed.NotifyAll();
  });
}

}  // namespace waybill
