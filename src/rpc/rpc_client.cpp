#include "rpc/rpc_client.h"

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

// HandleTimeouts visits every active peer and call, so it handles close deadlines together.
constexpr Duration kMinTimeoutScanInterval = 1ms;

}  // namespace

RpcClient::RpcClient(Runtime& runtime, ProbeOptions options)
    : context_{.runtime = runtime,
               .options = options,
               .message_version = GetFormatNumbers(kMinClusterVersion).message,
               .schedule_timeouts = [this](TimePoint time) { ScheduleTimeouts(time); },
               .on_silence = [this] { CheckCriticalPeer(); }} {}

RpcClient::~RpcClient() {
  if (timer_.sequence != 0) context_.runtime.clock.CancelTimer(timer_);
}

void RpcClient::SetCluster(ClusterId cluster_id, ClusterVersion cluster_version) {
  context_.cluster_id = cluster_id;
  context_.message_version = GetFormatNumbers(cluster_version).message;
}

bool RpcClient::Preconnect(std::string_view address) {
  if (peers_by_address_.contains(address)) return false;
  GetOrAddPeer(address).Preconnect();
  return true;
}

bool RpcClient::IsReachable(std::string_view address) const {
  if (context_.unreachable_count == 0) return true;
  const auto entry = peers_by_address_.find(address);
  if (entry == peers_by_address_.end() || entry->second->IsReachable()) return true;
  entry->second->RecordInterest();
  return false;
}

uint64_t RpcClient::GetRetransmissionCount(std::string_view address) const {
  const auto entry = peers_by_address_.find(address);
  return entry == peers_by_address_.end() ? 0 : entry->second->GetRetransmissionCount();
}

void RpcClient::ForgetPeer(std::string_view address) {
  peers_by_address_.erase(address);
  std::erase_if(peers_, [&](const auto& peer) { return peer->GetAddress() == address; });
}

Status RpcClient::StartCall(internal::PendingCall& call, uint16_t method_id, Recipient recipient,
                            const google::protobuf::MessageLite& request, Duration timeout,
                            RequestClass request_class) {
  Status status =
      GetOrAddPeer(recipient.address)
          .StartCall(call, method_id, recipient.node_id, request, timeout, request_class);
  if (status.ok()) return status;
  return MarkAsCallResult(WithOutcome(std::move(status), WriteOutcome::kNotApplied));
}

void RpcClient::CloseUnusedConnections() {
  const TimePoint now = context_.runtime.clock.GetTime();
  std::erase_if(peers_, [&](const auto& peer) {
    return peer->IsUnused(now) && peers_by_address_.erase(peer->GetAddress()) > 0;
  });
}

internal::Peer& RpcClient::GetOrAddPeer(std::string_view address) {
  const auto entry = peers_by_address_.find(address);
  if (entry != peers_by_address_.end()) return *entry->second;
  internal::Peer& peer = *peers_.emplace_back(std::make_unique<internal::Peer>(context_, address));
  peers_by_address_.emplace(peer.GetAddress(), &peer);
  return peer;
}

void RpcClient::CheckCriticalPeer() {
  const auto entry = peers_by_address_.find(critical_address_);
  if (entry != peers_by_address_.end()) entry->second->StartCheck();
}

void RpcClient::ScheduleTimeouts(TimePoint time) {
  Clock& clock = context_.runtime.clock;
  if (context_.active_peers.empty() && timer_.sequence != 0) {
    clock.CancelTimer(std::exchange(timer_, {}));
    timer_deadline_ = TimePoint::max();
  }
  if (time >= timer_deadline_) return;
  if (timer_.sequence != 0) clock.CancelTimer(timer_);
  timer_deadline_ = time;
  timer_ = clock.StartTimer(time, [this] { HandleTimeouts(); });
}

void RpcClient::HandleTimeouts() {
  // timer_deadline_ stays in the past during the scan, so the peers start no timer.
  timer_ = {};
  const TimePoint now = context_.runtime.clock.GetTime();
  TimePoint next_time = TimePoint::max();
  for (auto next = context_.active_peers.begin(); next != context_.active_peers.end();) {
    internal::Peer& peer = *next++;
    if (peer.IsExpired(now)) {
      ForgetPeer(std::string(peer.GetAddress()));
    } else {
      next_time = std::min(next_time, peer.HandleTimeouts(now));
    }
  }
  timer_deadline_ = TimePoint::max();
  ScheduleTimeouts(std::max(next_time, now + kMinTimeoutScanInterval));
}

}  // namespace waybill
