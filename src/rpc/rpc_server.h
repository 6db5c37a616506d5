#pragma once

#include <string>

#include "common/ids.h"
#include "rpc/methods.h"
#include "runtime/runtime.h"

namespace waybill {

// Serves remote procedures, each request in its own task. A handler runs to completion even if the
// caller disconnects. Destroying the server cancels the handlers, so destroy it before their state.
class RpcServer {
 public:
  explicit RpcServer(Runtime& runtime);
  ~RpcServer();

  Status Listen(const std::string& address);

  // From now on, a request that names another cluster or node fails with kFailedPrecondition, and
  // an error that names both identities. An id of 0, on either side, matches any.
  void SetIdentity(ClusterId cluster_id, NodeId node_id);

  // handler is callable as Task<StatusOr<Response>>(Request).
  template <typename Request, typename Response, typename Handler>
  void AddMethod(Method<Request, Response> method, Handler handler);
};

}  // namespace waybill
