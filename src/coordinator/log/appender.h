#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <list>
#include <optional>

#include "common/latency_histogram.h"
#include "coordinator/coordinator.h"
#include "coordinator/log/checkpoint.h"
#include "coordinator/log/log_follower.h"
#include "etcd/adaptive_timeout.h"
#include "manifest/record_builder.h"
#include "manifest/upgrade_rules.h"

namespace waybill {

enum class Urgency : uint8_t {
  kDelayable,  // May wait briefly for a write to share.
  // Further commands of its cohort are about to arrive, so it waits for one append interval.
  kIncomplete,
  kImmediate,
  // Also precedes the waiting commands, so that no commit counts an incarnation that ends in the
  // same record, and a shard's commits cannot keep deferring a change of that shard. Its record
  // is never chained, so any command but a commit or a sync needs this urgency.
  kPriority,
  // The only urgency that is allowed in a cluster version that this binary does not serve.
  kOfflineFinalize,
};

// Offers a request to a record. It runs again for each attempt, and returns false to wait for the
// next record.
using Command = absl::FunctionRef<bool(RecordBuilder&)>;

// Appends records with all waiting commands, and follows the log while there are none. A chained
// record starts before its predecessor is confirmed, and is guarded on that one's checksum. The
// state shows only confirmed records.
class Appender {
 public:
  Appender(Runtime& runtime, CoordinationLog& log, LogFollower& follower,
           const CoordinatorOptions& options);

  void Start() { tasks_.Spawn(RunLoop()); }

  // Whether this process wrote the last record that it knows of.
  bool IsActive() const { return follower_.GetState().GetHistoryId() == history_id_; }
  // Whether it is active, and the log has a served cluster and is not frozen.
  bool CanChangeCluster() const {
    return follower_.GetState().IsInitialized() && IsActive() && follower_.GetStopStatus().ok() &&
           IsServed(follower_.GetState().GetTopology()->GetMessage());
  }

  // Succeeds once the record of command's last run has been appended and applied. Takes over from
  // the appender that the state names now, if necessary. Fails with kAborted if another
  // coordinator turns out to be appending, and with kDeadlineExceeded if the log does not answer.
  Task<Status> SubmitCommand(Urgency urgency, Command command);

  // Starts no append until the matching ResumeAppends, and waits for those in flight.
  Task<> SuspendAppends(Duration drain_timeout);
  void ResumeAppends();
  // Fails every submitted command with kAborted.
  void RedirectWaiters();

  size_t GetWaiterCount() const { return waiter_count_; }
  // Of the appends that the log has answered.
  const LatencyHistogram& GetAppendLatencies() const { return append_latencies_; }
  uint64_t GetFailedAppendCount() const { return failed_append_count_; }
  uint64_t GetBrokenChainCount() const { return broken_chain_count_; }
  uint64_t GetTakeoverCount() const { return takeover_count_; }

 private:
  struct Waiter : internal::AutoUnlinkHook {
    Waiter(Urgency urgency, Command command, size_t& waiter_count)
        : urgency(urgency), command(command), waiter_count(waiter_count) {
      ++waiter_count;
    }
    ~Waiter() { --waiter_count; }

    Urgency urgency;
    Command command;
    size_t& waiter_count;
    std::optional<Status> result;
    Signal completed;
  };
  using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  struct PendingAppend {
    std::optional<RecordBuilder> builder;
    const proto::LogRecord* record = nullptr;
    uint64_t checksum = 0;
    WaiterList waiters;
    TimePoint start_time;
    bool is_chained = false;
    bool has_checkpoint_work = false;
    std::optional<StatusOr<AppendResult>> result;
    TaskScope call;
  };

  Task<> RunLoop();
  TimePoint GetAppendTime() const;
  TimePoint GetPollTime() const;
  Task<StatusOr<bool>> ReadRecords();
  Task<Status> CatchUpAndAppend();
  // Returns when no append is in flight any more.
  Task<Status> RunAppendChain();
  TimePoint GetChainTime() const;
  void StartAppend();
  Task<> SendAppend(PendingAppend& pending, LogAppend append);
  // Handles the result of the oldest append. If that has failed, so have all later ones.
  Status FinishAppend();
  void FillRecord(PendingAppend& pending);
  void RequeueLastAppend();
  static void CompleteWaiters(WaiterList& waiters, const Status& result);
  uint64_t MakeHistoryId() { return runtime_.random() | 1; }

  Runtime& runtime_;
  CoordinationLog& log_;
  LogFollower& follower_;
  const std::string address_;
  const Duration min_append_interval_;
  const size_t max_appends_in_flight_;
  CheckpointWriter checkpoint_writer_;
  uint64_t history_id_;  // Of the current or the next run.
  LogHead latest_head_;  // From the last guarded write that was answered.

  size_t waiter_count_ = 0;
  WaiterList queue_;
  bool should_end_chain_ = false;
  TimePoint append_time_ = TimePoint::max();
  TimePoint earliest_append_time_ = TimePoint::min();  // A token bucket for two appends.
  TimePoint last_access_time_;
  bool has_unread_records_ = true;
  // The start of the oldest attempt to append since the log last answered one.
  std::optional<TimePoint> unanswered_since_;
  AdaptiveTimeout log_timeout_;
  Status last_log_error_;
  LatencyHistogram append_latencies_;
  uint64_t failed_append_count_ = 0;
  uint64_t broken_chain_count_ = 0;
  uint64_t takeover_count_ = 0;
  size_t suspension_count_ = 0;
  Signal wake_up_;
  Signal access_finished_;
  std::list<PendingAppend> pending_appends_;
  TaskScope tasks_;
};

}  // namespace waybill
