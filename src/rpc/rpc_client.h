#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/version.h"
#include "rpc/methods.h"
#include "rpc/peer.h"
#include "runtime/runtime.h"

namespace waybill {

// Borrowed for the duration of the call that takes it.
struct Recipient {
  std::string_view address;
  NodeId node_id = 0;  // 0: any process at address.
};

// Calls other processes, over one connection for each address.
//
// A slow reply is not a failure; a broken connection or an unanswered probe is. Either fails the
// pending calls with kUnavailable and marks the address unreachable. Calls to it then fail at once,
// until a background probe is answered. A failed call may still have been executed.
class RpcClient {
 public:
  explicit RpcClient(Runtime& runtime, ProbeOptions options = {});
  RpcClient(const RpcClient&) = delete;
  RpcClient& operator=(const RpcClient&) = delete;
  ~RpcClient();

  // Stamps later requests. Until then they carry cluster id 0 and the oldest message version.
  void SetCluster(ClusterId cluster_id, ClusterVersion cluster_version);

  // Serializes and queues request before it returns, so that calls overlap without being awaited.
  // The result is the handler's, or kUnavailable, kResourceExhausted (the send queue is full),
  // kOutOfRange (a message exceeds kMaxFramePayloadSize) or kDeadlineExceeded. Destroying the task
  // abandons the reply. The handler learns the timeout, and the class, which is by default the
  // method's. An error's outcome is kNotApplied if no handler saw the request, or if it says so.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> Call(Method<Request, Response> method, Recipient recipient,
                                const Request& request, Duration timeout,
                                std::optional<RequestClass> request_class = {}) {
    auto call = std::make_unique<TypedCall<Response>>();
    call->response = &call->message;
    call->status = StartCall(*call, method.id, recipient, request, timeout,
                             request_class.value_or(method.request_class));
    return WaitForReply(std::move(call));
  }

  // Starts to connect, ahead of the first call. Returns false if address is known already.
  bool Preconnect(std::string_view address);

  // Whenever another peer falls silent, address is probed too. If both have failed together, a call
  // to address that replaces the failed one then does not wait for a second detection.
  void SetCriticalAddress(std::string_view address) { critical_address_ = address; }

  // For an address that another process has found unreachable: probes it at once, and waits for
  // only a fifth of the probe timeout.
  void AdoptSuspicion(std::string_view address) { GetOrAddPeer(address).AdoptSuspicion(); }

  // True for an address that has not been called yet.
  bool IsReachable(std::string_view address) const;
  // For a process that has left: closes the connection, stops probing, and fails the pending calls
  // with kUnavailable.
  void ForgetPeer(std::string_view address);

  // Forgets the reachable addresses that have not been called for a minute.
  void CloseUnusedConnections();

  const LossCounts& GetLossCounts() const { return context_.losses; }
  // Of the current connection to address, or 0.
  uint64_t GetRetransmissionCount(std::string_view address) const;

 private:
  template <typename Response>
  struct TypedCall : internal::PendingCall {
    Response message;
  };

  template <typename Response>
  static Task<StatusOr<Response>> WaitForReply(std::unique_ptr<TypedCall<Response>> call) {
    if (call->peer != nullptr) co_await call->completion.Wait();
    if (!call->status.ok()) co_return std::move(call->status);
    co_return std::move(call->message);
  }

  Status StartCall(internal::PendingCall& call, uint16_t method_id, Recipient recipient,
                   const google::protobuf::MessageLite& request, Duration timeout,
                   RequestClass request_class);
  internal::Peer& GetOrAddPeer(std::string_view address);
  void ScheduleTimeouts(TimePoint time);
  void HandleTimeouts();
  void CheckCriticalPeer();

  internal::PeerContext context_;
  std::vector<std::unique_ptr<internal::Peer>> peers_;  // Gives a deterministic order.
  absl::flat_hash_map<std::string_view, internal::Peer*> peers_by_address_;
  std::string critical_address_;
  // One timer serves every deadline and probe, and only the end of the last call cancels it.
  TimerId timer_;
  TimePoint timer_deadline_ = TimePoint::max();
};

}  // namespace waybill
