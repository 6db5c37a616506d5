#pragma once

#include <array>
#include <string_view>

#include "common/ids.h"
#include "runtime/clock.h"

namespace waybill {

// When the oldest request of one group commit passed each stage.
struct CommitTrace {
  static constexpr auto kStageNames =
      std::to_array<std::string_view>({"check", "queue", "encode", "sync", "coordinator"});

  // In the order of kStageNames.
  std::array<Duration, kStageNames.size()> GetStageDurations(TimePoint end_time) const {
    return {submission_time - arrival_time, start_time - submission_time,
            encoding_end_time - start_time, quorum_time - encoding_end_time,
            end_time - quorum_time};
  }

  TimePoint arrival_time;
  TimePoint submission_time;  // After its duplicate check.
  TimePoint start_time;
  TimePoint encoding_end_time;
  TimePoint quorum_time;  // Of the last attempt.
  size_t row_count = 0;
  int attempt_count = 0;
};

// Logs where slow commits spent their time, at a bounded rate.
class SlowCommitLog {
 public:
  SlowCommitLog(ShardId shard_id, Duration threshold)
      : shard_id_(shard_id), threshold_(threshold) {}

  void RecordCommit(const CommitTrace& trace, TimePoint end_time);

 private:
  const ShardId shard_id_;
  const Duration threshold_;
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace waybill
