// Inserts the rows of given parts again, from any intact copy on this node.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "coordinator_client/coordinator_client.h"
#include "repair/quarantine_restore.h"
#include "replica/state/shard_state.h"

namespace waybill {

// The parts of which a node has inserted every row that one shard needs.
using ReinsertedParts = std::map<PartId, PartInfo>;

bool IsReinserted(const ReinsertedParts& reinserted, const PartInfo& part);

// Whether the events of part id may enter a serving shard with their old commit versions. The
// writer checks that again, unless it has yet to learn that the shard serves.
bool CanKeepCommitVersions(const NodeContext& context, PartId id);

// Inserts the rows within hash_range of each of parts that has an intact copy here, and adds it to
// reinserted. Skips those that reinserted has already.
Task<Status> ReinsertParts(NodeContext& context, std::vector<PartInfo> parts, HashRange hash_range,
                           RowWriter write_rows, ReinsertedParts& reinserted);

// Reinserts the pending parts of shard that have an intact copy here, and has the coordinator
// remove them and the expired ones from the manifest.
Task<Status> ResolvePendingParts(NodeContext& context, const ShardState& shard,
                                 CoordinatorClient& coordinators, RowWriter write_rows,
                                 ReinsertedParts& reinserted);

// Repeats that whenever shard serves with pending parts, since a copy may return at any time.
Task<> WatchPendingParts(NodeContext& context, const ShardState& shard,
                         CoordinatorClient& coordinators, RowWriter write_rows);

}  // namespace waybill
