// The client's state for one address. Internal to RpcClient.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <memory>
#include <optional>
#include <string>

#include "rpc/frame.h"
#include "rpc/loss_sampler.h"
#include "rpc/probe_timeout_backoff.h"
#include "runtime/backoff.h"
#include "runtime/latency_estimate.h"
#include "runtime/runtime.h"

namespace waybill {

struct ProbeOptions {
  // A peer that has been silent for this long while a call is pending is probed.
  Duration probe_delay = 50ms;
  // A peer that leaves the probe unanswered for this long is unreachable. ProbeTimeoutBackoff
  // extends it on a slow machine.
  Duration probe_timeout = 125ms;
};

namespace internal {

inline constexpr Duration kMaxBackgroundProbeInterval = 200ms;

class Peer;

// Owned by the caller's task. Destruction abandons the reply.
struct PendingCall : boost::intrusive::set_base_hook<> {
  struct GetId {
    using type = uint64_t;
    uint64_t operator()(const PendingCall& call) const { return call.id; }
  };

  PendingCall() = default;
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  ~PendingCall();

  google::protobuf::MessageLite* response = nullptr;
  TimePoint start_time;
  TimePoint deadline;
  Peer* peer = nullptr;  // Set while the call waits for its reply.
  uint64_t id = 0;
  Status status;
  Signal completion;
};

// What the peers of one client share.
struct PeerContext {
  Runtime& runtime;
  ProbeOptions options;
  ClusterId cluster_id = 0;
  uint16_t message_version = 0;
  // Arranges a call of Peer::HandleTimeouts no later than the given time. TimePoint::max()
  // reports that a peer has left active_peers.
  absl::AnyInvocable<void(TimePoint)> schedule_timeouts;
  // Called when a reachable peer has been silent for so long that it is probed.
  absl::AnyInvocable<void()> on_silence;
  // The peers that have a check scheduled, which includes all with a pending call.
  boost::intrusive::list<Peer, boost::intrusive::base_hook<AutoUnlinkHook>,
                         boost::intrusive::constant_time_size<false>>
      active_peers;
  size_t unreachable_count = 0;
  size_t awaited_count = 0;  // The peers that have a pending call.
  // For all peers. It counts only replies that are not from last_late_address, so that one slow
  // peer does not delay the detection of another's failure.
  ProbeTimeoutBackoff timeout_backoff;
  std::string last_late_address;
  LossCounts losses;
};

// One connection, its pending calls and its failure detector.
class Peer final : public AutoUnlinkHook, private ConnectionHandler {
 public:
  Peer(PeerContext& context, std::string_view address) : context_(context), address_(address) {}
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  ~Peer() override;

  // On success, call is pending until its completion is notified. Otherwise nothing was sent.
  Status StartCall(PendingCall& call, uint16_t method_id, NodeId node_id,
                   const google::protobuf::MessageLite& request, Duration timeout,
                   RequestClass request_class);
  void Preconnect();
  // Probes as if a call had been pending since the last reply, unless the peer is being checked.
  void StartCheck();
  // See RpcClient::AdoptSuspicion.
  void AdoptSuspicion();
  void RemoveCall(const PendingCall& call);

  // Handles whatever is due at now, and returns the time at which something is next due.
  TimePoint HandleTimeouts(TimePoint now);

  const std::string& GetAddress() const { return address_; }
  bool IsReachable() const { return failure_.ok(); }
  uint64_t GetRetransmissionCount() const {
    return connection_ == nullptr ? 0 : connection_->GetRetransmissionCount();
  }
  // Postpones the expiry, for a caller that avoids the address because it is unreachable.
  void RecordInterest();
  // True if the address is unreachable and has not been used for a long time.
  bool IsExpired(TimePoint now) const;
  // The same for a reachable address.
  bool IsUnused(TimePoint now) const;

 private:
  void HandleData(std::string_view bytes) override;
  void HandleClose(const Status& cause) override;
  void HandleHandshakeProgress() override;
  Status HandleFrame(const FrameHeader& header, std::string_view payload);

  Duration GetContentionMargin(TimePoint now) const;
  Duration GetMinProbeDelay(TimePoint now) const;
  Duration GetProbeDelay(TimePoint now) const;
  void RecordLateReply();
  Duration GetProbeTimeout(TimePoint now) const;
  void CheckReachablePeer(TimePoint now);
  void CheckUnreachablePeer(TimePoint now);
  // Has no effect if a probe is outstanding, or is due before time.
  void ScheduleFirstProbe(TimePoint time);
  void ScheduleCheck(TimePoint time);
  void ScheduleBackgroundProbe(TimePoint now);
  void MarkUnreachable(std::string_view cause);
  void MarkReachable();
  void FailCalls(const Status& status);

  FrameHeader MakeHeader(FrameKind kind) const;
  Connection& GetOrOpenConnection();
  void CloseConnection();

  PeerContext& context_;
  const std::string address_;
  std::unique_ptr<Connection> connection_;
  FrameDecoder decoder_;
  LossSampler loss_sampler_;
  boost::intrusive::set<PendingCall, boost::intrusive::key_of_value<PendingCall::GetId>> calls_;
  uint64_t last_call_id_ = 0;
  NodeId node_id_ = 0;  // Of the latest call; probes name it too.

  Status failure_;  // Why the address is unreachable.
  bool has_identity_mismatch_ = false;
  TimePoint check_time_ = TimePoint::max();  // max: nothing is awaited from the peer.
  // The sum of the intervals between the checks since the probe.
  Duration probe_wait_{};
  TimePoint probe_time_ = TimePoint::max();  // max: no probe awaits a reply on connection_.
  ProbeTimeoutBackoff timeout_backoff_;
  LatencyEstimate call_latency_;
  Backoff probe_backoff_{10ms, kMaxBackgroundProbeInterval};
  TimePoint last_activity_time_;  // When connection_ was opened or last received bytes.
  TimePoint last_use_time_;
  TimePoint last_call_time_;
  TimePoint last_probe_time_;  // While the peer is unreachable.
};

}  // namespace internal
}  // namespace waybill
