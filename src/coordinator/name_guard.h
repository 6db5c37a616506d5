#pragma once

#include "coordinator/log/log_follower.h"
#include "coordinator/node_tracker.h"
#include "runtime/runtime.h"

namespace waybill {

// Keeps a second process from taking the name of a running one. Safety does not depend on it,
// because a registration fences the previous run.
class NameGuard {
 public:
  NameGuard(Runtime& runtime, const LogFollower& follower, const NodeTracker& node_tracker)
      : runtime_(runtime), follower_(follower), node_tracker_(node_tracker) {}

  // Fails with kFailedPrecondition if the run that request would supersede answers a probe, and
  // with kResourceExhausted while only its heartbeats arrive. For the appending coordinator.
  Task<Status> CheckNameIsFree(const proto::RegisterRequest& request);

 private:
  Runtime& runtime_;
  const LogFollower& follower_;
  const NodeTracker& node_tracker_;
};

}  // namespace waybill
