#pragma once

#include "common/bytes.h"
#include "runtime/admission_queue.h"

namespace waybill {

// How many bytes of batches one gateway has in flight. As in TCP Vegas, the limit follows the
// latency, so that batches wait at the gateway and not in the cluster. See journal/admission.md.
class WriteLimit {
 public:
  size_t GetByteCount() const { return byte_count_; }
  Duration GetTargetLatency() const { return ComputeTarget(std::min(min_latency_, previous_min_)); }
  // A batch that takes longer waits for its client or for a failed shard, and so is no load.
  Duration GetOutlierLatency() const { return 4 * std::max(GetTargetLatency(), last_latency_); }
  // Under overload. It is about equal on all gateways, whose limits above kScaledBytes are not.
  Duration EstimateServiceTime(size_t cost) const {
    return GetTargetLatency() * cost / std::min(byte_count_, kScaledBytes);
  }
  // Sets the capacity of queue. In one round trip the limit at most doubles or halves.
  void RecordBatch(Duration latency, size_t cost, int64_t wall_time_us, AdmissionQueue& queue);

 private:
  static constexpr size_t kInitialBytes = 4 * kMiB;
  // A lower limit has a higher target. That equalizes the gateways, and keeps commits large.
  static constexpr size_t kScaledBytes = 1536 * kKiB;

  Duration ComputeTarget(Duration base_latency) const;

  size_t byte_count_ = kInitialBytes;
  Duration last_latency_{};
  // Of this interval and the previous one. The lower is the base, which less load would not lower.
  Duration min_latency_{};
  Duration previous_min_{};
  int64_t interval_index_ = 0;
};

}  // namespace waybill
