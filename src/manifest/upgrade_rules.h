// Which cluster versions this binary serves, and when the version may rise.
#pragma once

#include "common/status.h"
#include "common/version.h"
#include "proto/topology.pb.h"

namespace waybill {

inline bool IsServed(const proto::Topology& topology) {
  return topology.cluster_version() >= kMinServedClusterVersion;
}

// Fails with kUnavailable, and names the next step, unless IsServed(topology).
Status CheckIsServed(const proto::Topology& topology);

// Whether the last registered run of process, up or down, lacks support for version. A removed
// process is not outdated, nor is one that has never registered: its registration checks its
// binary.
bool IsOutdated(const proto::Process& process, ClusterVersion version);

// Fails with kInvalidArgument, and names the outdated processes, unless topology may have version.
Status CheckFinalize(const proto::Topology& topology, ClusterVersion version);

}  // namespace waybill
