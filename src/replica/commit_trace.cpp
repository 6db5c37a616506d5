#include "replica/commit_trace.h"

#include <spdlog/spdlog.h>

namespace waybill {
namespace {

// A shard that is always slow logs one line in this multiple of the threshold.
constexpr int kLogIntervalFactor = 4;

double CountMilliseconds(TimePoint start_time, TimePoint end_time) {
  return std::chrono::duration<double, std::milli>(end_time - start_time).count();
}

}  // namespace

void SlowCommitLog::RecordCommit(const CommitTrace& trace, TimePoint end_time) {
  if (end_time - trace.arrival_time < threshold_ || end_time < next_log_time_) return;
  next_log_time_ = end_time + kLogIntervalFactor * threshold_;
  spdlog::info(
      "shard {}: slow commit: rows={} attempts={} total_ms={:.1f} check_ms={:.1f} queue_ms={:.1f} "
      "encode_ms={:.1f} sync_ms={:.1f} coordinator_ms={:.1f}",
      shard_id_, trace.row_count, trace.attempt_count,
      CountMilliseconds(trace.arrival_time, end_time),
      CountMilliseconds(trace.arrival_time, trace.submission_time),
      CountMilliseconds(trace.submission_time, trace.start_time),
      CountMilliseconds(trace.start_time, trace.encoding_end_time),
      CountMilliseconds(trace.encoding_end_time, trace.quorum_time),
      CountMilliseconds(trace.quorum_time, end_time));
}

}  // namespace waybill
