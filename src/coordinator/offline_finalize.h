// Raises a stopped cluster of a version that this binary does not serve.
#pragma once

#include "coordinator/log/appender.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Served by coordinators. It has no effect on a cluster that they serve, and ignores
// request.cluster_version.
inline constexpr Method<proto::FinalizeUpgradeRequest, proto::FinalizeUpgradeResponse>
    kFinalizeOfflineMethod{600, true};

Task<StatusOr<proto::FinalizeUpgradeResponse>> FinalizeOffline(Runtime& runtime,
                                                               const LogFollower& follower,
                                                               Appender& appender);

}  // namespace waybill
