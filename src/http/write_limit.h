#pragma once

#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "runtime/clock.h"

namespace waybill {

// How many bytes of batches one gateway has in flight. As in TCP Vegas, the limit follows the
// latency, so that batches wait at the gateway and not in the cluster. See journal/admission.md.
class WriteLimit {
 public:
  static constexpr size_t kInitialBytes = 4 * kMiB;
  // Below a standard batch. It leaves room for small ones beside a few that wait for a failed
  // shard.
  static constexpr size_t kMinBytes = 128 * kKiB;

  size_t GetByteCount() const { return byte_count_; }
  // Less load would not lower the base latency, so a slow disk or link does not lower the limit.
  Duration GetTargetLatency() const;
  // A batch that takes longer waits for its client or for a failed shard, and so is no load.
  Duration GetOutlierLatency() const;
  // Whether a gateway at its limit should now send one batch at a time. A standing queue would
  // otherwise pass for the base latency, and double in each interval. All gateways must do it
  // together, so the wall clock sets the intervals.
  bool ShouldMeasureBase(int64_t wall_time_us) const;

  // has_waiters says whether batches wait for the limit.
  void RecordLatency(Duration latency, bool has_waiters, int64_t wall_time_us);
  // Follows RecordLatency. In one round trip the limit at most doubles or halves. in_flight_bytes
  // includes batch_bytes.
  void UpdateByteCount(size_t batch_bytes, size_t in_flight_bytes);

 private:
  size_t byte_count_ = kInitialBytes;
  Duration last_latency_{};
  bool is_delayed_ = false;  // The last two latencies have exceeded the target.
  // Since then, every batch has exceeded the target or has had others waiting behind it.
  std::optional<int64_t> congestion_start_us_;
  bool is_transient_ = false;  // The last latency does not lower the limit.
  // The base latency is the lower of the two.
  Duration min_latency_{};
  Duration previous_min_latency_{};
  int64_t interval_index_ = 0;
};

}  // namespace waybill
