// Finds the erasures in the quarantines of running nodes that a recovery may decide wrongly.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "proto/topology.pb.h"
#include "rpc/rpc_client.h"

namespace waybill {

struct OmittedErasures {
  std::string node_name;
  std::string entry_id;  // In its quarantine.
  uint64_t count = 0;
};

// Whether the quarantine of node has an insert part of cluster_id with erasures. Fails at once if
// the node has not registered.
Task<StatusOr<bool>> HasQuarantinedErasures(Runtime& runtime, RpcClient& rpc, proto::Process node,
                                            ClusterId cluster_id, Duration timeout);

// part_ids are insert parts with erasures that may have committed, and their shard serves again.
// Restores one quarantine entry of each once more, which changes nothing, and so learns what the
// writer omits. Skips the parts that one of nodes has decided, and those without an entry.
Task<StatusOr<std::vector<OmittedErasures>>> FindOmittedErasures(Runtime& runtime, RpcClient& rpc,
                                                                 std::vector<proto::Process> nodes,
                                                                 std::set<PartId> part_ids,
                                                                 Duration timeout);

}  // namespace waybill
