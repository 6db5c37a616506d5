#include "rpc/peer.h"

#include <algorithm>

#include "common/log.h"
#include "rpc/error_codec.h"

namespace waybill::internal {
namespace {

constexpr size_t kMaxQueuedByteCount = 64 * kMiB;
constexpr size_t kMaxPendingCallCount = 8192;

// probe_timeout is counted in checks, each scheduled by the one before. A pause of this process
// therefore uses up one check at most, and the probe reply is read before the next one.
constexpr int kChecksPerProbeTimeout = 5;

// This many slow or unreachable peers are probed at the full rate. More share it, until they are
// called.
constexpr int64_t kMaxFullRatePeerCount = 6;

// Keeps all the clients of a failed process from reconnecting at the same instant.
constexpr double kProbeJitter = 0.25;
// After a partition, a new connection is faster than TCP's retransmission backoff.
constexpr Duration kSilentConnectionTimeout = 2s;
constexpr Duration kUnusedAddressTimeout = 60s;

Duration ShareProbeRate(Duration interval, size_t peer_count) {
  return interval * std::max(int64_t(peer_count), kMaxFullRatePeerCount) / kMaxFullRatePeerCount;
}

// On contended CPUs most calls are slow. Their probes would outnumber them, and each false verdict
// repeats work. This is added to the delay before a probe, and to its timeout.
Duration GetContentionMargin(const PeerContext& context) {
  return std::min<Duration>(300 * context.runtime.clock.GetExcessRunQueueDelay(), 200ms);
}

Duration GetMinProbeDelay(const PeerContext& context) {
  return context.options.probe_delay + GetContentionMargin(context);
}

void CompleteCall(PendingCall& call, Status status) {
  call.peer = nullptr;
  call.status = std::move(status);
  call.completion.NotifyAll();
}

Status DecodeErrorFrame(const FrameHeader& header, std::string_view payload,
                        uint16_t message_version) {
  // An outdated binary listens until its registration is refused; another process can serve.
  if (header.message_version < message_version &&
      header.code == uint8_t(StatusCode::kUnimplemented)) {
    return MakeError(StatusCode::kUnavailable, "{}", payload);
  }
  return DecodeError(header.code, header.details, payload);
}

}  // namespace

PendingCall::~PendingCall() {
  if (peer != nullptr) peer->RemoveCall(*this);
}

Peer::~Peer() {
  if (!IsReachable()) --context_.unreachable_count;
  FailCalls(
      MakeError(StatusCode::kUnavailable, "the connection to {} was closed locally", address_));
}

Status Peer::StartCall(PendingCall& call, uint16_t method_id, NodeId node_id,
                       const google::protobuf::MessageLite& request, Duration timeout,
                       RequestClass request_class) {
  const TimePoint now = context_.runtime.clock.GetTime();
  last_use_time_ = last_call_time_ = now;
  node_id_ = node_id;
  if (!IsReachable()) {
    ScheduleCheck(std::min(check_time_, last_probe_time_ + kMaxBackgroundProbeInterval));
    return failure_;
  }

  Connection& connection = GetOrOpenConnection();
  if (connection.GetQueuedByteCount() >= kMaxQueuedByteCount ||
      calls_.size() >= kMaxPendingCallCount) {
    return MakeSaturatedError(
        fmt::format("the send queue for {} is full: {} bytes, {} pending calls", address_,
                    connection.GetQueuedByteCount(), calls_.size()));
  }
  FrameHeader header = MakeHeader(FrameKind::kRequest);
  header.method_id = method_id;
  header.call_id = ++last_call_id_;
  SetRequestLimits(header, request_class, timeout);
  RETURN_IF_ERROR(SendMessageFrame(connection, header, request));
  loss_sampler_.RecordMessage(connection, context_.losses);

  call.peer = this;
  call.id = header.call_id;
  call.deadline = now + std::min(timeout, TimePoint::max() - now);
  if (calls_.empty()) ++context_.awaited_count;
  calls_.push_back(call);
  // The check outlives the call, so that abandoned and expired calls detect a silent peer too.
  ScheduleFirstProbe(now + GetMinProbeDelay(context_));
  context_.schedule_timeouts(call.deadline);
  return OkStatus();
}

void Peer::RemoveCall(const PendingCall& call) {
  calls_.erase(calls_.iterator_to(call));
  if (calls_.empty()) --context_.awaited_count;
}

void Peer::Preconnect() {
  RecordInterest();
  GetOrOpenConnection();
}

void Peer::StartCheck() {
  if (!IsReachable()) return;
  ScheduleFirstProbe(std::max(context_.runtime.clock.GetTime(),
                              last_activity_time_ + GetMinProbeDelay(context_)));
}

void Peer::AdoptSuspicion() {
  if (!IsReachable()) return;
  if (probe_wait_ == Duration::zero()) CheckReachablePeer(context_.runtime.clock.GetTime());
  probe_wait_ = std::max(probe_wait_, context_.options.probe_timeout);
}

TimePoint Peer::HandleTimeouts(TimePoint now) {
  if (check_time_ <= now) IsReachable() ? CheckReachablePeer(now) : CheckUnreachablePeer(now);
  TimePoint next_time = check_time_;
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    PendingCall& call = *entry++;
    if (call.deadline > now) {
      next_time = std::min(next_time, call.deadline);
      continue;
    }
    RemoveCall(call);
    CompleteCall(call, MakeError(StatusCode::kDeadlineExceeded,
                                 "{} did not reply before the deadline", address_));
  }
  return next_time;
}

void Peer::RecordInterest() {
  // After a mismatch only a call can update node_id_, so let the address expire without one.
  if (!has_identity_mismatch_) last_use_time_ = context_.runtime.clock.GetTime();
}

bool Peer::IsExpired(TimePoint now) const {
  return !IsReachable() && now - last_use_time_ >= kUnusedAddressTimeout;
}

bool Peer::IsUnused(TimePoint now) const {
  return check_time_ == TimePoint::max() && now - last_use_time_ >= kUnusedAddressTimeout;
}

void Peer::HandleData(std::string_view bytes) {
  last_activity_time_ = context_.runtime.clock.GetTime();
  if (last_activity_time_ - context_.options.probe_timeout > probe_time_) RecordLateReply();
  probe_time_ = TimePoint::max();
  const Status status =
      decoder_.DecodeFrames(bytes, [this](const FrameHeader& header, std::string_view payload) {
        return HandleFrame(header, payload);
      });
  if (!status.ok()) return HandleClose(status);
  if (!IsReachable()) return;
  probe_wait_ = {};
  ScheduleCheck(calls_.empty() ? TimePoint::max()
                               : last_activity_time_ + GetProbeDelay(last_activity_time_));
}

void Peer::HandleClose(const Status& cause) {
  MarkUnreachable(GetMessage(cause));
  CloseConnection();
}

void Peer::HandleHandshakeProgress() {
  last_activity_time_ = context_.runtime.clock.GetTime();
  // The probe waits in the send queue, so its timeout starts again.
  probe_wait_ = std::min(probe_wait_, context_.options.probe_timeout / kChecksPerProbeTimeout);
}

Status Peer::HandleFrame(const FrameHeader& header, std::string_view payload) {
  if (header.kind != FrameKind::kResponse && header.kind != FrameKind::kError &&
      header.kind != FrameKind::kProbeReply) {
    return MakeError(StatusCode::kDataLoss, "unexpected frame kind {}", int(header.kind));
  }
  if (!IsReachable()) {
    has_identity_mismatch_ = header.kind == FrameKind::kError && header.call_id == 0;
    has_identity_mismatch_ ? MarkUnreachable(payload) : MarkReachable();
  }
  if (header.kind == FrameKind::kProbeReply) return OkStatus();

  const auto entry = calls_.find(header.call_id);
  if (entry == calls_.end()) return OkStatus();  // The call has failed or was abandoned.
  PendingCall& call = *entry;
  RemoveCall(call);
  CompleteCall(call, header.kind == FrameKind::kError
                         ? DecodeErrorFrame(header, payload, context_.message_version)
                         : ParseMessage(payload, *call.response));
  return OkStatus();
}

// While many peers are slow, the interval doubles from the second probe after a call on. So the
// probes grow with the calls, and not with their latency.
Duration Peer::GetProbeDelay(TimePoint now) const {
  const Duration min_delay = GetMinProbeDelay(context_);
  // A process that stalls gets one probe for each stall, which the probe timeout has to measure.
  if (timeout_backoff_.HasRecentLateReply(now)) return min_delay;
  return std::clamp(now - last_call_time_, min_delay,
                    ShareProbeRate(min_delay, context_.awaited_count));
}

void Peer::RecordLateReply() {
  timeout_backoff_.RecordLateReply(probe_time_, last_activity_time_);
  if (address_ != context_.last_late_address &&
      context_.timeout_backoff.RecordLateReply(probe_time_, last_activity_time_)) {
    context_.last_late_address = address_;
  }
}

Duration Peer::GetProbeTimeout(TimePoint now) const {
  return std::max({context_.options.probe_timeout + GetContentionMargin(context_), timeout_backoff_.GetMinTimeout(now),
                   context_.timeout_backoff.GetMinTimeout(now)});
}

void Peer::CheckReachablePeer(TimePoint now) {
  const Duration timeout = GetProbeTimeout(now);
  if (probe_wait_ >= timeout) {
    const std::string_view step = GetOrOpenConnection().GetPendingStep();
    return MarkUnreachable(
        fmt::format("no reply to {} within {} ms", step.empty() ? "a probe" : step, timeout / 1ms));
  }
  if (probe_wait_ == Duration::zero()) {
    SendFrame(GetOrOpenConnection(), MakeHeader(FrameKind::kProbe));
    probe_time_ = now;
    context_.on_silence();
  }
  const Duration interval = context_.options.probe_timeout / kChecksPerProbeTimeout;
  probe_wait_ += interval;
  ScheduleCheck(now + interval);
}

void Peer::CheckUnreachablePeer(TimePoint now) {
  const Duration silence_limit = std::max(kSilentConnectionTimeout, 4 * GetProbeTimeout(now));
  if (now - last_activity_time_ >= silence_limit) CloseConnection();
  SendFrame(GetOrOpenConnection(), MakeHeader(FrameKind::kProbe));
  ScheduleBackgroundProbe(now);
}

void Peer::ScheduleFirstProbe(TimePoint time) {
  if (probe_wait_ == Duration::zero() && time < check_time_) ScheduleCheck(time);
}

void Peer::ScheduleCheck(TimePoint time) {
  check_time_ = time;
  if (time == TimePoint::max()) {
    unlink();
  } else if (!is_linked()) {
    context_.active_peers.push_back(*this);
  }
  context_.schedule_timeouts(time);
}

void Peer::ScheduleBackgroundProbe(TimePoint now) {
  const bool is_called = last_call_time_ > std::exchange(last_probe_time_, now);
  const Duration interval = probe_backoff_.GetNextDelay(context_.runtime.random, kProbeJitter);
  ScheduleCheck(now + ShareProbeRate(interval, is_called ? 0 : context_.unreachable_count));
}

void Peer::MarkUnreachable(std::string_view cause) {
  const bool was_reachable = IsReachable();
  failure_ = MakeError(StatusCode::kUnavailable, "{} is unreachable: {}", address_, cause);
  if (!was_reachable) return;
  ++context_.unreachable_count;
  LogDebug("a peer is unreachable", {{"peer", address_}, {"error", cause}});
  FailCalls(failure_);
  probe_backoff_.Reset();
  ScheduleBackgroundProbe(context_.runtime.clock.GetTime());
}

void Peer::MarkReachable() {
  failure_ = OkStatus();
  --context_.unreachable_count;
  LogDebug("a peer is reachable again", {{"peer", address_}});
}

void Peer::FailCalls(const Status& status) {
  while (!calls_.empty()) {
    PendingCall& call = *calls_.begin();
    RemoveCall(call);
    CompleteCall(call, status);
  }
}

FrameHeader Peer::MakeHeader(FrameKind kind) const {
  return {.message_version = context_.message_version,
          .kind = kind,
          .recipient_node_id = node_id_,
          .cluster_id = context_.cluster_id};
}

Connection& Peer::GetOrOpenConnection() {
  if (connection_ == nullptr) {
    connection_ = context_.runtime.network.Connect(address_);
    connection_->SetHandler(this);
    last_activity_time_ = context_.runtime.clock.GetTime();
  }
  return *connection_;
}

void Peer::CloseConnection() {
  connection_.reset();
  probe_time_ = TimePoint::max();
  std::exchange(decoder_, {});  // Assignment alone would keep the buffer's capacity.
}

}  // namespace waybill::internal
