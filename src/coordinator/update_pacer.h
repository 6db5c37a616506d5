#pragma once

#include "common/status.h"
#include "runtime/signal.h"

namespace waybill {

// Spaces out large manifest updates, so that they take a bounded share of the event loop and
// commits are served between any two of them.
class UpdatePacer {
 public:
  explicit UpdatePacer(Clock& clock) : clock_(clock) {}

  // update_size counts edits and snapshot entries.
  static bool IsLarge(size_t update_size) { return update_size > kMaxSmallUpdateSize; }

  // Returns when the update may be built. Fails with kResourceExhausted if too many are waiting.
  Task<Status> AdmitUpdate(size_t update_size) {
    if (!IsLarge(update_size)) co_return OkStatus();
    const TimePoint now = clock_.GetTime();
    const TimePoint start_time = std::max(now, next_start_time_);
    if (start_time > now + kMaxWait) {
      co_return absl::ResourceExhaustedError(
          "the coordinator is busy with manifest snapshots for other replicas");
    }
    next_start_time_ = start_time + int64_t(update_size) * kIntervalPerEntry;
    co_await SleepUntil(clock_, start_time);
    co_return OkStatus();
  }

 private:
  static constexpr size_t kMaxSmallUpdateSize = 256;
  static constexpr Duration kIntervalPerEntry = 2500ns;
  static constexpr Duration kMaxWait = 500ms;

  Clock& clock_;
  TimePoint next_start_time_ = TimePoint::min();
};

}  // namespace waybill
