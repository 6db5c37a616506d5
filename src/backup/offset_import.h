#pragma once

#include <vector>

#include "proto/used_offsets.pb.h"
#include "replica/node_context.h"

namespace waybill {

// Adds a backup's record to the cluster's, as a restore must before it inserts a row. See
// manifest/used_offsets.h.
Task<Status> ImportUsedOffsets(NodeContext& node, const proto::UsedOffsets& used);

// The local times that a backup has within times are shift_us later in the cluster.
struct TimeShift {
  TimeRange times;
  int64_t shift_us = 0;
};

// Returns the contradictions between the two records.
StatusOr<std::vector<TimeShift>> ListTimeShifts(const proto::UsedOffsets& backup_offsets,
                                                const proto::UsedOffsets& cluster_offsets);

}  // namespace waybill
