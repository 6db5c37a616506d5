#include "coordinator/failover/dispatcher.h"

#include "coordinator/failover/handover.h"

namespace waybill {
namespace {

constexpr uint32_t kMaxHopCount = 2;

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

void Dispatcher::SetSuccessor(const proto::AnnounceSuccessorRequest& announcement) {
  succession_ = announcement;
  succession_deadline_ = runtime_.clock.GetTime() + kSuccessionTimeout;
}

bool Dispatcher::IsSuccessionPending() const {
  return succession_.history_id() == state_.GetHistoryId() &&
         runtime_.clock.GetTime() < succession_deadline_;
}

const std::string& Dispatcher::GetAppenderAddress() const {
  return IsSuccessionPending() ? succession_.successor_address() : state_.GetAppenderAddress();
}

bool Dispatcher::HasRemoteAppender() const {
  return state_.IsInitialized() && GetAppenderAddress() != address_;
}

// Overload and a freeze would be the same with any appender.
bool Dispatcher::IsAppenderFailure(const Status& status) {
  return (status.code() == StatusCode::kUnavailable && !IsFrozenError(status)) ||
         status.code() == StatusCode::kDeadlineExceeded;
}

Status Dispatcher::CheckForwarding(uint32_t hop_count) const {
  // The caller reaches the successor sooner than this slow host would relay both messages.
  if (hop_count == 0 && IsSuccessionPending() && state_.GetAppenderAddress() == address_) {
    return MakeError(StatusCode::kUnavailable, "coordinator {} is handing over to {}", address_,
                     succession_.successor_address());
  }
  if (hop_count < kMaxHopCount) return OkStatus();
  return MakeError(StatusCode::kUnavailable,
                   "the request was forwarded {} times, and coordinator {} is not the appender",
                   hop_count, address_);
}

std::string Dispatcher::FindRelayAddress() {
  const std::string& appender_address = GetAppenderAddress();
  if (rpc_.IsReachable(appender_address)) return "";
  const TimePoint now = runtime_.clock.GetTime();
  if (unreachable_since_ < follower_.GetRunStartTime()) unreachable_since_ = now;
  // An appender that has exited may have had records in flight.
  const TimePoint record_time = follower_.GetLastRecordTime();
  if (record_time < *unreachable_since_ + kSilenceTimeout || now >= record_time + kSilenceTimeout) {
    return "";
  }
  for (const proto::Process& process : state_.GetTopology()->GetMessage().processes()) {
    const std::string& address = process.rpc_address();
    if (process.role() == proto::ROLE_COORDINATOR && address != address_ &&
        address != appender_address && rpc_.IsReachable(address)) {
      return address;
    }
  }
  return "";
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

}  // namespace waybill
