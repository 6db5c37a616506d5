#pragma once

#include <optional>

#include "coordinator/log/appender.h"
#include "rpc/rpc_client.h"

namespace waybill {

// An announced successor has this long to append its first record.
inline constexpr Duration kSuccessionTimeout = 400ms;

// Decides whether a request is forwarded to another coordinator or appended by this one. A
// coordinator takes over only for a request that the last appender has failed to serve, or as
// its announced successor.
class Dispatcher {
 public:
  Dispatcher(Runtime& runtime, LogFollower& follower, Appender& appender, RpcClient& rpc,
             std::string address);

  // Treats the successor as the appender until a new run is in the log, or kSuccessionTimeout.
  void SetSuccessor(const proto::AnnounceSuccessorRequest& announcement);
  bool HasRemoteAppender() const;

  // Returns the response of the coordinator that request was forwarded to, or nullopt after this
  // coordinator has appended a record with command.
  template <typename Request, typename Response>
  Task<StatusOr<std::optional<Response>>> DispatchRequest(Method<Request, Response> method,
                                                          Request& request, Urgency urgency,
                                                          Command command) {
    const uint32_t hop_count = request.header().hop_count();
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      CO_RETURN_IF_ERROR(follower_.GetStopStatus());
      if (HasRemoteAppender()) {
        CO_RETURN_IF_ERROR(CheckForwarding(hop_count));
        request.mutable_header()->set_hop_count(hop_count + 1);
        const uint64_t history_id = state_.GetHistoryId();
        const std::string address = GetAppenderAddress();
        StatusOr<Response> response =
            co_await rpc_.Call(method, {address}, request, kForwardTimeout);
        if (rpc_.IsReachable(address)) unreachable_since_.reset();
        if (response.ok()) co_return std::optional(*std::move(response));
        if (!IsAppenderFailure(response.status())) co_return response.status();
        if (state_.GetHistoryId() != history_id || GetAppenderAddress() != address) continue;
        if (const std::string relay_address = hop_count == 0 ? FindRelayAddress() : "";
            !relay_address.empty()) {
          response = co_await rpc_.Call(method, {relay_address}, request, kForwardTimeout);
          if (response.ok()) co_return std::optional(*std::move(response));
          if (!IsAppenderFailure(response.status())) co_return response.status();
          if (state_.GetHistoryId() != history_id) continue;
        }
        CO_RETURN_IF_ERROR(CheckTakeover(response.status()));
      }
      const Status status = co_await appender_.SubmitCommand(urgency, command);
      if (status.ok()) co_return std::optional<Response>();
      if (status.code() != StatusCode::kAborted) co_return status;
    }
    co_return MakeUnreachableAppenderError();
  }

 private:
  static constexpr int kMaxAttemptCount = 4;
  // Longer than the appender's own timeouts together.
  static constexpr Duration kForwardTimeout = 5700ms;

  bool IsSuccessionPending() const;
  const std::string& GetAppenderAddress() const;
  Status CheckForwarding(uint32_t hop_count) const;
  static bool IsAppenderFailure(const Status& status);
  // After a failed forward, returns a third coordinator if the appender is unreachable but still
  // appends, so that a failed link causes no takeover. Otherwise returns an empty string.
  std::string FindRelayAddress();
  // Returns forward_error if it is too early to take over.
  Status CheckTakeover(const Status& forward_error) const;
  Status MakeUnreachableAppenderError() const;

  Runtime& runtime_;
  LogFollower& follower_;
  const ClusterState& state_;
  Appender& appender_;
  RpcClient& rpc_;
  const std::string address_;
  proto::AnnounceSuccessorRequest succession_;
  TimePoint succession_deadline_ = TimePoint::min();
  std::optional<TimePoint> unreachable_since_;  // Of the appender.
};

}  // namespace waybill
