#include "coordinator_client/cluster_clock.h"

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

void ClusterClock::FillHeartbeat(proto::SyncRequest& heartbeat) {
  heartbeat.set_heartbeat_sequence(++heartbeat_count_);
  // Before the wall clock is read, so that it stays a lower bound if the process pauses here.
  if (reply_time_) {
    proto::CoordinatorTime& send_time = *heartbeat.mutable_min_send_time() = *reply_time_;
    send_time.set_time_us(send_time.time_us() + (clock_.GetTime() - receive_time_) / 1us);
  }
  heartbeat.set_wall_time_us(clock_.GetWallTimeUs());
}

}  // namespace waybill
