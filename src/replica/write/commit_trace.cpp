#include "replica/write/commit_trace.h"

#include "common/log.h"

namespace waybill {
namespace {

// A shard that is always slow logs one line in this multiple of the threshold.
constexpr int kLogIntervalFactor = 4;

double CountMilliseconds(Duration duration) { return double(duration / 100us) / 10; }

}  // namespace

void SlowCommitLog::RecordCommit(const CommitTrace& trace, TimePoint end_time) {
  if (end_time - trace.arrival_time < threshold_ || end_time < next_log_time_) return;
  next_log_time_ = end_time + kLogIntervalFactor * threshold_;
  const auto [check, queue, encode, sync, coordinator] = trace.GetStageDurations(end_time);
  LogInfo("slow commit", {{"shard", shard_id_},
                          {"rows", trace.row_count},
                          {"attempts", trace.attempt_count},
                          {"total_ms", CountMilliseconds(end_time - trace.arrival_time)},
                          {"check_ms", CountMilliseconds(check)},
                          {"queue_ms", CountMilliseconds(queue)},
                          {"encode_ms", CountMilliseconds(encode)},
                          {"sync_ms", CountMilliseconds(sync)},
                          {"coordinator_ms", CountMilliseconds(coordinator)}});
}

}  // namespace waybill
