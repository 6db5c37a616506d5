#include "coordinator_client/cluster_clock.h"

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

// Covers the heartbeats with which the nodes report to a new appender.
constexpr Duration kEvidenceTimeout = 1500ms;
constexpr Duration kMaxMedianAge = RemoteClock::kMaxSampleInterval;

}  // namespace

int64_t ClusterClock::GetWallTimeUs() const {
  const std::optional<int64_t> time_us = time_.GetTimeUs(clock_.GetTime());
  return time_us ? *time_us : clock_.GetWallTimeUs();
}

Task<StatusOr<int64_t>> ClusterClock::WaitForTimeUs(ClockEvidence evidence) {
  const auto has_evidence = [this, evidence] {
    if (has_stepped_ || step_detector_.HasStepped()) return false;
    if (evidence == ClockEvidence::kUndisputed) return !HasConflict();
    return median_time_ && clock_.GetTime() - *median_time_ <= kMaxMedianAge;
  };
  if (has_evidence() ||
      co_await changed_.WaitUntil(clock_, clock_.GetTime() + kEvidenceTimeout, has_evidence)) {
    co_return GetWallTimeUs();
  }
  co_return absl::UnavailableError(
      "no majority of the nodes has confirmed the current time; correct the clocks, or start the "
      "nodes and coordinators that are down");
}

std::optional<int64_t> ClusterClock::GetHighestTimeUs() const {
  if (!lower_bound_) return GetMedianTimeUs();
  const Duration age = clock_.GetTime() - lower_bound_->receive_time;
  return std::max(GetMedianTimeUs(), std::optional(lower_bound_->time_us + age / 1us));
}

void ClusterClock::AddLowerBound(int64_t time_us) {
  if (time_us > GetHighestTimeUs()) lower_bound_ = {time_us, clock_.GetTime()};
}

// The appender notices its own pause only from a heartbeat, so this median may be too low.
void ClusterClock::AddLowerBounds(const proto::SyncResponse& response, TimePoint request_time) {
  if (response.has_median_wall_time_us()) {
    AddLowerBound(response.median_wall_time_us());
    ConfirmTime(request_time);
  }
  if (response.has_reply_time()) FollowCoordinatorClock(response.reply_time(), request_time);
}

void ClusterClock::ConfirmTime(TimePoint request_time) {
  confirmation_time_ = std::max(confirmation_time_, request_time);
  changed_.NotifyAll();
}

Task<Status> ClusterClock::WaitForConfirmation(TimePoint min_time) {
  if (co_await changed_.WaitUntil(clock_, clock_.GetTime() + kEvidenceTimeout,
                                  [&] { return confirmation_time_ >= min_time; })) {
    co_return OkStatus();
  }
  co_return absl::UnavailableError(
      "neither a coordinator nor a replica has confirmed this node's time; start the coordinators, "
      "or use another node");
}

void ClusterClock::FollowCoordinatorClock(const proto::CoordinatorTime& reply_time,
                                          TimePoint request_time) {
  if (std::exchange(coordinator_clock_id_, reply_time.clock_id()) != reply_time.clock_id()) {
    coordinator_change_time_ = request_time;
  } else if (coordinator_offset_us_) {
    // Within this difference the two monotonic clocks have only drifted.
    const int64_t time_us = reply_time.time_us() + *coordinator_offset_us_;
    if (time_us - kMaxClockDifference / 1us > GetHighestTimeUs()) AddLowerBound(time_us);
    if (IsConfirmed()) ConfirmTime(request_time);
  }
  coordinator_offset_us_ = GetHighestTimeUs();
  if (coordinator_offset_us_) {
    *coordinator_offset_us_ -= (clock_.GetTime() - request_time) / 1us + reply_time.time_us();
  }
}

void ClusterClock::FillHeartbeat(proto::SyncRequest& heartbeat) {
  has_stepped_ |= step_detector_.ConsumeStep();
  heartbeat.set_heartbeat_sequence(++heartbeat_count_);
  // Before the wall clock is read, so that it stays a lower bound if the process pauses here.
  if (reply_time_) {
    proto::CoordinatorTime& send_time = *heartbeat.mutable_min_send_time() = *reply_time_;
    send_time.set_time_us(send_time.time_us() + (clock_.GetTime() - receive_time_) / 1us);
  }
  heartbeat.set_wall_time_us(clock_.GetWallTimeUs());
}

}  // namespace waybill
