// Inserts what a node has of the parts whose loss was accepted.
#pragma once

#include <set>
#include <vector>

#include "proto/repair.pb.h"
#include "repair/quarantine_restore.h"
#include "replica/state/node_context.h"

namespace waybill {

struct LostParts {
  std::set<PartId> ids;
  std::vector<ManifestEntry> losses;  // As in Manifest::GetLosses.
};

// Restores every copy of those parts and of their merge inputs, and every quarantine entry that may
// have their rows. One that fails does not stop the others, and a retryable error takes precedence.
// options.on_progress receives the totals, and progress its copies.
Task<Status> SalvageLostRows(NodeContext& context, LostParts lost_parts, RestoreOptions options,
                             RowWriter write_rows, proto::SalvageResponse& progress);

}  // namespace waybill
