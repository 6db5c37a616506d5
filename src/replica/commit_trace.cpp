#include "replica/commit_trace.h"

#include "common/log.h"

namespace waybill {
namespace {

// A shard that is always slow logs one line in this multiple of the threshold.
constexpr int kLogIntervalFactor = 4;

double CountMilliseconds(TimePoint start_time, TimePoint end_time) {
  return double((end_time - start_time) / 100us) / 10;
}

}  // namespace

void SlowCommitLog::RecordCommit(const CommitTrace& trace, TimePoint end_time) {
  if (end_time - trace.arrival_time < threshold_ || end_time < next_log_time_) return;
  next_log_time_ = end_time + kLogIntervalFactor * threshold_;
  LogInfo("slow commit",
          {{"shard", shard_id_},
           {"rows", trace.row_count},
           {"attempts", trace.attempt_count},
           {"total_ms", CountMilliseconds(trace.arrival_time, end_time)},
           {"check_ms", CountMilliseconds(trace.arrival_time, trace.submission_time)},
           {"queue_ms", CountMilliseconds(trace.submission_time, trace.start_time)},
           {"encode_ms", CountMilliseconds(trace.start_time, trace.encoding_end_time)},
           {"sync_ms", CountMilliseconds(trace.encoding_end_time, trace.quorum_time)},
           {"coordinator_ms", CountMilliseconds(trace.quorum_time, end_time)}});
}

}  // namespace waybill
