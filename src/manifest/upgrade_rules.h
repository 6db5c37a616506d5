// The conditions under which the cluster version may rise, and the limits of older releases.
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

// Fails with kInvalidArgument if the release of node can purge the only copy of an event.
Status CheckPurgeIsGuarded(const proto::Process& node);

}  // namespace waybill
