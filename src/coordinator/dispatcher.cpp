#include "coordinator/dispatcher.h"

#include "coordinator/handover.h"

namespace waybill {
namespace {

constexpr uint32_t kMaxHopCount = 2;
constexpr Duration kPingInterval = 25ms;

// A run younger than this is displaced only if it writes nothing for kSilenceTimeout. That keeps
// two coordinators that cannot reach each other from taking turns with every record. Meanwhile
// callers get an immediate error, which sends them on to the appender.
constexpr Duration kMinRunDuration = 1s;
constexpr Duration kSilenceTimeout = 250ms;
static_assert(kMinRunDuration < kTakeoverReadinessDelay);

}  // namespace

Dispatcher::Dispatcher(Runtime& runtime, LogFollower& follower, Appender& appender, RpcClient& rpc,
                       std::string address)
    : runtime_(runtime),
      follower_(follower),
      state_(follower.GetState()),
      appender_(appender),
      rpc_(rpc),
      address_(std::move(address)) {}

bool Dispatcher::HasRemoteAppender() const {
  return state_.IsInitialized() && state_.GetAppenderAddress() != address_;
}

// Overload and a freeze would be the same with any appender.
bool Dispatcher::IsAppenderFailure(const Status& status) {
  return (status.code() == StatusCode::kUnavailable && !IsFrozenError(status)) ||
         status.code() == StatusCode::kDeadlineExceeded;
}

Status Dispatcher::CheckHopCount(uint32_t hop_count) const {
  if (hop_count < kMaxHopCount) return OkStatus();
  return MakeError(StatusCode::kUnavailable,
                   "the request was forwarded {} times, and coordinator {} is not the appender",
                   hop_count, address_);
}

Status Dispatcher::CheckTakeover(const Status& forward_error) const {
  const TimePoint now = runtime_.clock.GetTime();
  if (now < follower_.GetRunStartTime() + kMinRunDuration &&
      now < follower_.GetLastRecordTime() + kSilenceTimeout) {
    return AddContext(forward_error, "cannot forward to the appending coordinator");
  }
  return OkStatus();
}

Status Dispatcher::MakeUnreachableAppenderError() const {
  return MakeError(StatusCode::kUnavailable,
                   "coordinator {} is appending, but coordinator {} cannot forward to it",
                   state_.GetAppenderAddress(), address_);
}

// A pending call makes the RpcClient probe the appender. So a follower detects a paused appender at
// the same time as the callers do, and not only after they have turned to it.
Task<> Dispatcher::MonitorAppender() {
  proto::SyncRequest ping;
  ping.set_mode(proto::SYNC_MODE_REACH_INDEX);
  ping.set_topology_version(std::numeric_limits<LogIndex>::max());
  while (!follower_.HasFatalError()) {
    if (HasRemoteAppender() && follower_.GetStopStatus().ok()) {
      const std::string address = state_.GetAppenderAddress();
      (co_await rpc_.Call(kSyncMethod, {address}, ping, kForwardTimeout)).IgnoreError();
    }
    co_await SleepFor(runtime_.clock, kPingInterval);
  }
}

}  // namespace waybill
