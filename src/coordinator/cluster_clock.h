#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <type_traits>

#include "proto/coordinator.pb.h"
#include "runtime/clock.h"
#include "runtime/signal.h"
#include "runtime/task.h"

namespace waybill {

// What a node has learned about the wall clocks without an upgraded appender.
struct ClockSurvey {
  std::optional<int64_t> median_us;  // As SyncResponse.median_wall_time_us.
  // The time that more than half of all nodes have reached, if that many have answered with theirs.
  std::optional<int64_t> majority_time_us;
  bool has_conflict = false;            // A known clock differs from this node's.
  bool is_running_median_safe = false;  // See IsRunningMedianSafe.
};

// A node's wall time, corrected by the median of all nodes' clocks, so that a minority of wrong
// clocks changes no answer. Without a coordinator, the last median advances with the monotonic
// clock.
class ClusterClock {
 public:
  explicit ClusterClock(const Clock& clock) : clock_(clock) {}

  // response is a RegisterResponse, or the SyncResponse to a periodic request. A provisional time
  // never replaces a median.
  template <typename Response>
  void ApplyResponse(const Response& response) {
    has_older_appender_ = !response.has_median_wall_time_us() &&
                          !response.has_provisional_wall_time_us() &&
                          !response.has_conflicting_clocks();
    has_sent_heartbeat_ |= std::is_same_v<Response, proto::SyncResponse>;
    if (!has_older_appender_) survey_.reset();
    if (response.has_median_wall_time_us()) {
      has_median_ = true;
      SetTime(response.median_wall_time_us());
    } else if (!has_median_ && response.has_provisional_wall_time_us()) {
      SetTime(response.provisional_wall_time_us());
    }
    has_conflict_ = survey_ ? survey_->has_conflict : response.has_conflicting_clocks();
    if (has_older_appender_) older_appender_answered_.NotifyAll();
  }

  // Returns once an appender of release 1 or 2 has answered the last heartbeat.
  Task<> WaitForOlderAppender();
  void ApplySurvey(const ClockSurvey& survey);

  int64_t GetWallTimeUs() const {
    if (!time_us_) return clock_.GetWallTimeUs();
    return *time_us_ + (clock_.GetTime() - update_time_) / 1us;
  }

  bool HasMedian() const { return has_median_; }
  // Whether GetWallTimeUs is only a guess: it has had no median, and the known clocks disagree.
  bool HasConflict() const { return !has_median_ && has_conflict_; }
  // Whether GetWallTimeUs has yet to be compared with another clock.
  bool IsSurveyPending() const { return !has_median_ && has_older_appender_ && !survey_; }
  bool HasOlderAppender() const { return has_older_appender_; }
  // The present value of ClockSurvey::majority_time_us.
  std::optional<int64_t> GetMajorityTimeUs() const;

  // An older appender expires events by heartbeat.wall_time_us, so it gets a time with which a
  // minority of fast clocks cannot raise the cutoff of retention.
  void FillHeartbeat(const proto::Retention& retention, proto::SyncRequest& heartbeat) const;

 private:
  void SetTime(int64_t time_us) {
    time_us_ = time_us;
    update_time_ = clock_.GetTime();
  }

  const Clock& clock_;
  std::optional<int64_t> time_us_;
  TimePoint update_time_;
  std::optional<ClockSurvey> survey_;
  TimePoint survey_time_;
  bool has_median_ = false;
  bool has_conflict_ = false;
  bool has_older_appender_ = false;
  bool has_sent_heartbeat_ = false;
  Signal older_appender_answered_;
};

}  // namespace waybill
