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
class ClusterClock {
 public:
  explicit ClusterClock(Clock& clock) : clock_(clock) {}

  // Never waits or fails. Until a coordinator has sent a time, it is the node's own wall clock.
  int64_t GetWallTimeUs() const;
  // Whether GetWallTimeUs is only a guess, because it lacks ClockEvidence::kUndisputed.
  bool HasConflict() const { return !median_time_ && !has_provisional_time_; }
  // GetWallTimeUs, for an answer that depends on it. Waits briefly for evidence, and otherwise
  // fails with kUnavailable.
  Task<StatusOr<int64_t>> WaitForTimeUs(ClockEvidence evidence);

  // Adds the wall clock, and the fields with which the appender orders and dates the heartbeat.
  void FillHeartbeat(proto::SyncRequest& heartbeat);
  // response is a RegisterResponse, or the SyncResponse to a heartbeat. request_time is from before
  // the first attempt of its request.
  template <typename Response>
  void ApplyResponse(const Response& response, TimePoint request_time) {
    const TimePoint now = clock_.GetTime();
    if (response.has_reply_time()) {
      reply_time_ = response.reply_time();
      receive_time_ = now;
    }
    if (response.has_median_wall_time_us()) {
      if (time_.AddSample(response.median_wall_time_us(), request_time, now)) {
        median_time_ = request_time;
      }
    } else if (!median_time_) {
      has_provisional_time_ =
          response.has_provisional_wall_time_us() &&
          time_.AddSample(response.provisional_wall_time_us(), request_time, now);
    }
    changed_.NotifyAll();
  }

 private:
  Clock& clock_;
  RemoteClock time_;
  std::optional<TimePoint> median_time_;  // When the last median was requested.
  bool has_provisional_time_ = false;
  std::optional<proto::CoordinatorTime> reply_time_;  // Of the reply that arrived at receive_time_.
  TimePoint receive_time_;
  uint64_t heartbeat_count_ = 0;
  Signal changed_;
};

}  // namespace waybill
