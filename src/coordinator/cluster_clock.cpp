#include "coordinator/cluster_clock.h"

#include <algorithm>

namespace waybill {

Task<> ClusterClock::WaitForOlderAppender() {
  while (!has_older_appender_ || !has_sent_heartbeat_) co_await older_appender_answered_.Wait();
}

void ClusterClock::ApplySurvey(const ClockSurvey& survey) {
  if (!has_older_appender_) return;
  survey_ = survey;
  survey_time_ = clock_.GetTime();
  has_conflict_ = survey.has_conflict;
  if (!survey.median_us) return;
  has_median_ = true;
  SetTime(*survey.median_us);
}

std::optional<int64_t> ClusterClock::GetMajorityTimeUs() const {
  if (!survey_ || !survey_->majority_time_us) return std::nullopt;
  return *survey_->majority_time_us + (clock_.GetTime() - survey_time_) / 1us;
}

void ClusterClock::FillHeartbeat(const proto::Retention& retention,
                                 proto::SyncRequest& heartbeat) const {
  const int64_t own_time_us = clock_.GetWallTimeUs();
  heartbeat.set_wall_time_us(own_time_us);
  if (!has_older_appender_) return;
  heartbeat.set_uncorrected_wall_time_us(own_time_us);
  if (const auto majority_time_us = GetMajorityTimeUs()) {
    heartbeat.set_wall_time_us(*majority_time_us);
  } else if ((!survey_ || !survey_->is_running_median_safe) && retention.duration_us() != 0) {
    // Omitting the time instead would leave the median to the older nodes.
    heartbeat.set_wall_time_us(
        std::min(own_time_us, retention.cutoff_us() + retention.duration_us()));
  }
}

}  // namespace waybill
