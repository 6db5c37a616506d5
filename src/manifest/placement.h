#pragma once

#include "common/status.h"
#include "proto/coordinator.pb.h"

namespace waybill {

inline constexpr uint32_t kMaxShardCount = 4096;

// Lays out a new cluster with equal hash ranges. No node holds two replicas of a shard, and no rack
// does if there are three racks or more; within those limits the load is as even as possible. The
// initial writers are spread over the racks. Node ids follow the order of request.nodes.
StatusOr<proto::Topology> PlanTopology(const proto::InitRequest& request);

}  // namespace waybill
