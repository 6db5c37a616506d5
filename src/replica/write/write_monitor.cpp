#include "replica/write/write_monitor.h"

#include <utility>

#include "rpc/liveness.h"

namespace waybill {
namespace {

// A gateway has given up by then. Counted in intervals, so that a pause uses up only one.
constexpr int kTimeoutIntervalCount = 5;

}  // namespace

void WriteMonitor::RecordResult(const Status& result) {
  if (result.ok()) {
    has_succeeded_ = true;
    failing_interval_count_ = 0;
    last_error_ = OkStatus();
  } else if (IsRetryable(result)) {
    has_failed_ = true;
    last_error_ = result;
  }
}

Task<> WriteMonitor::RunChecks() {
  const auto get_oldest_time = [this] {
    return admission_times_.empty() ? std::nullopt : std::optional(admission_times_.front());
  };
  while (true) {
    const std::optional<TimePoint> oldest_time = get_oldest_time();
    co_await SleepUntilTick(context_.runtime.clock, kHealthCheckInterval);
    const bool is_pending = oldest_time && oldest_time == get_oldest_time();
    const bool has_failed = std::exchange(has_failed_, false);
    const bool has_succeeded = std::exchange(has_succeeded_, false);
    const bool is_failing = !has_succeeded && (has_failed || is_pending);
    unsuccessful_interval_count_ = has_succeeded ? 0 : unsuccessful_interval_count_ + 1;
    pending_interval_count_ = is_pending ? pending_interval_count_ + 1 : 0;
    failing_interval_count_ = is_failing ? failing_interval_count_ + 1 : 0;
    state_.SetWriteError(FindWriteError());
  }
}

Status WriteMonitor::FindWriteError() const {
  constexpr int64_t kSeconds = kTimeoutIntervalCount * kHealthCheckInterval / 1s;
  if (peers_.ChooseWriter() != context_.node_id) return OkStatus();
  if (std::max(pending_interval_count_, failing_interval_count_) < kTimeoutIntervalCount) {
    if (unsuccessful_interval_count_ < kTimeoutIntervalCount || context_.part_read_result.ok()) {
      return OkStatus();
    }
    return AddContext(context_.part_read_result, "a duplicate check cannot read the stored parts");
  }
  if (pending_interval_count_ >= kTimeoutIntervalCount || last_error_.ok()) {
    return MakeError(StatusCode::kUnavailable, "a write has not ended after {} s", kSeconds);
  }
  return MakeError(StatusCode::kUnavailable, "every write has failed for {} s, the last with: {}",
                   kSeconds, last_error_);
}

}  // namespace waybill
