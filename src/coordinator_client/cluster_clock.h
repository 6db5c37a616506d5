#pragma once

#include <cstdint>
#include <optional>

#include "common/status.h"
#include "coordinator_client/remote_clock.h"
#include "proto/coordinator.pb.h"
#include "runtime/signal.h"
#include "runtime/task.h"

namespace waybill {

// What a caller requires of the cluster's time.
enum class ClockEvidence : uint8_t {
  // A median has arrived since this node started, or all clocks that the appender knows agree.
  kUndisputed,
  // A median has arrived in the last few seconds, so most nodes are reporting their clocks.
  kMajority,
};

// The cluster's time on a node: the median of all nodes' wall clocks, which neither a minority of
// wrong clocks nor a paused process can move. Between the appender's replies it advances with the
// monotonic clock. It is not monotonic itself, and two nodes may differ by a reply's latency.
//
// A pause can stop the monotonic clock, and no local reading shows that. The estimate is then too
// low until the next median. So each message that updates a manifest also supplies a lower bound.
class ClusterClock {
 public:
  explicit ClusterClock(Clock& clock) : clock_(clock), step_detector_(clock) {}

  // Never waits or fails. Until a coordinator has sent a time, it is the node's own wall clock.
  int64_t GetWallTimeUs() const;
  // Whether GetWallTimeUs is only a guess, because it lacks ClockEvidence::kUndisputed.
  bool HasConflict() const { return !median_time_ && !has_provisional_time_; }
  // GetWallTimeUs, for an answer that depends on it. Waits briefly for evidence, and otherwise
  // fails with kUnavailable.
  Task<StatusOr<int64_t>> WaitForTimeUs(ClockEvidence evidence);

  // GetWallTimeUs if it derives from a median. It omits the lower bounds, so none can circulate.
  std::optional<int64_t> GetMedianTimeUs() const {
    return median_time_ ? time_.GetTimeUs(clock_.GetTime()) : std::nullopt;
  }
  // The greatest of GetMedianTimeUs and the lower bounds that have arrived since the last median.
  std::optional<int64_t> GetHighestTimeUs() const;
  // time_us is another process's GetMedianTimeUs.
  void AddLowerBound(int64_t time_us);
  void AddLowerBounds(const proto::SyncResponse& response, TimePoint request_time);
  // Another process has supplied or verified the time, in reply to a request sent at request_time.
  void ConfirmTime(TimePoint request_time);
  // False from the first reply of a coordinator until a confirmation, because that reply may bring
  // a manifest and no time.
  bool IsConfirmed() const { return confirmation_time_ >= coordinator_change_time_; }
  // Waits briefly for a confirmation that was requested at min_time or later.
  Task<Status> WaitForConfirmation(TimePoint min_time);

  // Adds the wall clock, and the fields with which the appender orders and dates the heartbeat.
  void FillHeartbeat(proto::SyncRequest& heartbeat);
  // response is a RegisterResponse, or the SyncResponse to a heartbeat. request_time is from before
  // the first attempt of its request.
  template <typename Response>
  void ApplyResponse(const Response& response, TimePoint request_time) {
    const TimePoint now = clock_.GetTime();
    if (response.has_median_wall_time_us()) {
      if (time_.AddSample(response.median_wall_time_us(), request_time, now)) {
        median_time_ = request_time;
        has_stepped_ = false;
        coordinator_offset_us_.reset();
        ConfirmTime(request_time);
        if (lower_bound_ && lower_bound_->receive_time < request_time) lower_bound_.reset();
      }
    } else if (!median_time_ || has_stepped_) {
      has_provisional_time_ =
          response.has_provisional_wall_time_us() &&
          time_.AddSample(response.provisional_wall_time_us(), request_time, now);
      has_stepped_ &= !has_provisional_time_;
    }
    if (response.has_provisional_wall_time_us()) ConfirmTime(request_time);
    if (response.has_reply_time()) {
      reply_time_ = response.reply_time();
      receive_time_ = now;
      FollowCoordinatorClock(response.reply_time(), request_time);
    }
    changed_.NotifyAll();
  }

 private:
  struct LowerBound {
    int64_t time_us = 0;
    TimePoint receive_time;
  };

  // The coordinator's monotonic clock measures a pause of this process, also without a median.
  void FollowCoordinatorClock(const proto::CoordinatorTime& reply_time, TimePoint request_time);

  Clock& clock_;
  RemoteClock time_;
  WallClockStepDetector step_detector_;
  bool has_stepped_ = false;  // Until the reply to a later heartbeat supplies a time.
  std::optional<LowerBound> lower_bound_;
  // The cluster's time is at least this far ahead of the clock with coordinator_clock_id_.
  std::optional<int64_t> coordinator_offset_us_;
  uint64_t coordinator_clock_id_ = 0;
  TimePoint coordinator_change_time_ = TimePoint::min();
  TimePoint confirmation_time_ = TimePoint::min();
  std::optional<TimePoint> median_time_;  // When the last median was requested.
  bool has_provisional_time_ = false;
  std::optional<proto::CoordinatorTime> reply_time_;  // Of the reply that arrived at receive_time_.
  TimePoint receive_time_;
  uint64_t heartbeat_count_ = 0;
  Signal changed_;
};

}  // namespace waybill
