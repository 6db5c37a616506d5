#pragma once

#include "coordinator/log/appender.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace waybill {

// A standby takes over at once only if it has known the appender's run for this long.
inline constexpr Duration kTakeoverReadinessDelay = 1100ms;

// The graceful stop of a coordinator.
class Handover {
 public:
  Handover(Runtime& runtime, const LogFollower& follower, const Appender& appender, RpcClient& rpc)
      : runtime_(runtime), follower_(follower), appender_(appender), rpc_(rpc) {}

  void ObserveTopology(const proto::Topology& topology);
  // Drains server, and makes another coordinator the appender if this one is.
  Task<> StopServing(RpcServer& server);

 private:
  Task<> RequestTakeover();

  Runtime& runtime_;
  const LogFollower& follower_;
  const Appender& appender_;
  RpcClient& rpc_;
  // Of the coordinator that registered last.
  LogIndex last_incarnation_ = 0;
  TimePoint last_registration_time_;
};

}  // namespace waybill
