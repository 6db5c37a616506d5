#pragma once

#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/version.h"
#include "rpc/methods.h"
#include "runtime/runtime.h"

namespace waybill {

// Borrowed for the duration of the call that takes it.
struct Recipient {
  std::string_view address;
  NodeId node_id = 0;  // 0: any process at address.
};

struct ProbeOptions {
  // A peer that has been silent for this long while a call is pending is probed.
  Duration probe_delay = 50ms;
  // A peer that leaves the probe unanswered for this long is unreachable.
  Duration probe_timeout = 125ms;
};

// Calls other processes, over one connection for each address.
//
// A slow reply is not a failure; a broken connection or an unanswered probe is. Either fails the
// pending calls with kUnavailable and marks the address unreachable. Calls to it then fail at once,
// until a background probe is answered. A failed call may still have been executed.
class RpcClient {
 public:
  explicit RpcClient(Runtime& runtime, ProbeOptions options = {});
  ~RpcClient();

  // Stamps later requests. Until then they carry cluster id 0 and the oldest message version.
  void SetCluster(ClusterId cluster_id, ClusterVersion cluster_version);

  // Serializes and queues request before it returns, so that calls overlap without being awaited.
  // The result is the handler's, or kUnavailable, kResourceExhausted (the send queue is full) or
  // kDeadlineExceeded. Destroying the task abandons the reply.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> Call(Method<Request, Response> method, Recipient recipient,
                                const Request& request, Duration timeout);

  // True for an address that has not been called yet.
  bool IsReachable(std::string_view address) const;
};

}  // namespace waybill
