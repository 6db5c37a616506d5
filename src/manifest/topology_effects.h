// How the effects of a log record change the topology.
#pragma once

#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "proto/log.pb.h"

namespace waybill {

// Whether effect is a split or a shard merge, so that its shards are successors.
bool IsCutover(const proto::TopologyEffect& effect, LogIndex record_index);

// The shards that effect changes or replaces, in hash order.
std::vector<ShardId> ListOutdatedShards(const proto::TopologyEffect& effect, LogIndex record_index);

// Idempotent. The processes of topology are in ascending order of id.
void SetProcess(const proto::Process& process, proto::Topology& topology);

// Idempotent.
void MarkReplicaRestored(ReplicaId replica_id, proto::Topology& topology);

// topology must be the one that precedes the record. Fails with kDataLoss if it lacks a shard that
// effect changes or replaces.
Status ApplyTopologyEffect(const proto::TopologyEffect& effect, LogIndex record_index,
                           proto::Topology& topology);

}  // namespace waybill
