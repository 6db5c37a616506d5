#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "common/ids.h"
#include "rpc/frame.h"
#include "rpc/loss_sampler.h"
#include "rpc/methods.h"
#include "runtime/loop_admission.h"
#include "runtime/runtime.h"

namespace waybill {

// Serves remote procedures, each request in its own task. A handler runs to completion even if the
// caller disconnects. Destroying the server cancels the handlers, so destroy it before their state.
// A request beyond the bounds on running handlers fails with kResourceExhausted. An interactive one
// waits for its turn on the event loop, and never starts once it has expired.
class RpcServer {
  class Session;

 public:
  // The sender of one request. A default one is in this process, and waits without a limit.
  class Caller {
   public:
    Caller() = default;
    Caller(std::weak_ptr<Session> session, RequestClass request_class, TimePoint deadline)
        : session_(std::move(session)), request_class_(request_class), deadline_(deadline) {}

    // Of the responses that wait to be sent. 0 once the connection has closed.
    size_t GetQueuedByteCount() const;
    // As Method::requires_admin demands. False once the connection has closed.
    bool HasAdminRights() const;
    RequestClass GetClass() const { return request_class_; }
    // Counts from the request's arrival, so it is never before the caller's own deadline.
    TimePoint GetDeadline() const { return deadline_; }
    // Whether no reply can be of use: the deadline has passed, or the connection has closed.
    bool IsExpired(TimePoint now) const {
      return now >= deadline_ || (session_ && session_->expired());
    }

   private:
    std::optional<std::weak_ptr<Session>> session_;
    RequestClass request_class_ = RequestClass::kCommit;
    TimePoint deadline_ = TimePoint::max();
  };

  explicit RpcServer(Runtime& runtime);
  ~RpcServer();

  Status Listen(const std::string& address);

  // From now on, a request that names another cluster or node fails with kFailedPrecondition, and
  // an error that names both identities. An id of 0, on either side, matches any.
  void SetIdentity(ClusterId cluster_id, NodeId node_id);

  // From now on, a request fails with kUnavailable, which sends its caller to another process.
  // Returns once the running handlers have finished and their responses are sent.
  Task<> Drain();

  const AdmissionQueue& GetLookupQueue() const { return lookups_.GetQueue(); }
  const LossCounts& GetLossCounts() const { return losses_; }

  // handler is callable as Task<StatusOr<Response>>(Request), or with a Caller after the Request.
  template <typename Request, typename Response, typename Handler>
  void AddMethod(Method<Request, Response> method, Handler handler) {
    // The handler has its own allocation, because running tasks refer to it across a rehash.
    auto start_call = [this, method, handler = std::make_unique<Handler>(std::move(handler))](
                          const IncomingCall& call, std::string_view payload) {
      if (method.requires_admin && !HasAdminRights(call)) return RefuseAdminCall(call);
      tasks_.Spawn(ServeCall<Request, Response>(*handler, method.request_class, call, payload));
    };
    WAYBILL_CHECK(methods_.emplace(method.id, std::move(start_call)).second);
  }

 private:
  struct IncomingCall {
    std::weak_ptr<Session> session;
    FrameHeader header;
  };

  // payload is valid only until the first suspension.
  template <typename Request, typename Response, typename Handler>
  Task<> ServeCall(Handler& handler, RequestClass default_class, IncomingCall call,
                   std::string_view payload) {
    Request request;
    if (const Status status = ParseMessage(payload, request); !status.ok()) {
      co_return FinishCall(call, status);
    }
    Caller caller = MakeCaller(call, default_class);
    if (caller.GetClass() == RequestClass::kInteractive && !lookups_.TryStart()) {
      if (const Status status = co_await AdmitLookup(call, caller); !status.ok()) {
        co_return FinishCall(call, status);
      }
    }
    const StatusOr<Response> response =
        co_await StartHandler(handler, std::move(request), std::move(caller));
    response.ok() ? FinishCall(call, &*response) : FinishCall(call, response.status());
  }

  template <typename Handler, typename Request>
  static auto StartHandler(Handler& handler, Request&& request, Caller&& caller) {
    if constexpr (std::is_invocable_v<Handler&, Request, Caller>) {
      return handler(std::forward<Request>(request), std::move(caller));
    } else {
      return handler(std::forward<Request>(request));
    }
  }

  Caller MakeCaller(const IncomingCall& call, RequestClass default_class) const;
  Task<Status> AdmitLookup(const IncomingCall& call, const Caller& caller);
  static bool HasAdminRights(const IncomingCall& call);
  void RefuseAdminCall(const IncomingCall& call);
  Status CheckIdentity(const FrameHeader& header) const;
  Status StartCall(const IncomingCall& call, std::string_view payload);
  void FinishCall(const IncomingCall& call,
                  const StatusOr<const google::protobuf::MessageLite*>& response);

  Runtime& runtime_;
  ClusterId cluster_id_ = 0;
  NodeId node_id_ = 0;
  absl::flat_hash_map<uint16_t, absl::AnyInvocable<void(const IncomingCall&, std::string_view)>>
      methods_;
  std::map<uint64_t, std::shared_ptr<Session>> sessions_;
  uint64_t last_session_id_ = 0;
  size_t running_call_count_ = 0;
  size_t running_request_byte_count_ = 0;
  LoopAdmission lookups_;
  LossCounts losses_;
  bool is_draining_ = false;
  std::unique_ptr<Listener> listener_;
  TaskScope tasks_;
};

}  // namespace waybill
