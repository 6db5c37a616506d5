// A registration changes one process of a topology that every node must then receive.
#pragma once

#include "manifest/topology.h"

namespace waybill {

// Returns topology without the processes and the shards that have not changed after base_version.
// Requires ClusterState::HasTopologyDeltaAfter(base_version).
proto::Topology MakeTopologyDelta(const proto::Topology& topology, LogIndex base_version);

// Returns the whole topology. The version of base is between the delta's base_version and its own.
proto::Topology ApplyTopologyDelta(const proto::Topology& base, proto::Topology delta);

}  // namespace waybill
