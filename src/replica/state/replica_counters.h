#pragma once

#include <cstdint>

#include "common/latency_histogram.h"
#include "replica/write/commit_trace.h"

namespace waybill {

// What all replicas of a node have done since it started. Event loop thread only.
struct ReplicaCounters {
  void RecordCommit(const CommitTrace& trace, TimePoint end_time) {
    const auto durations = trace.GetStageDurations(end_time);
    for (size_t stage = 0; stage < durations.size(); ++stage) {
      commit_stages[stage].Record(durations[stage]);
    }
    commit_retry_count += trace.attempt_count > 1 ? trace.attempt_count - 1 : 0;
  }

  std::array<LatencyHistogram, CommitTrace::kStageNames.size()> commit_stages;
  // The whole cluster's, extrapolated from the insert parts of this node's hash ranges.
  double estimated_inserted_row_count = 0;
  uint64_t commit_retry_count = 0;
  uint64_t writer_takeover_count = 0;
  uint64_t queue_refusal_count = 0;          // Writes refused for a full queue.
  uint64_t merge_backlog_refusal_count = 0;  // Writes refused for too many unmerged parts.
  uint64_t merge_count = 0;
  uint64_t failed_merge_count = 0;
  uint64_t merged_byte_count = 0;  // Of the inputs.
  uint64_t fetched_byte_count = 0;
  uint64_t donated_byte_count = 0;
  uint64_t checked_byte_count = 0;  // By scrubs and verifications.
  uint64_t damaged_part_count = 0;
};

}  // namespace waybill
