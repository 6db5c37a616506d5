// Inserts what a node has of the parts whose loss was accepted.
#pragma once

#include <set>
#include <vector>

#include "repair/quarantine_restore.h"
#include "replica/node_context.h"

namespace waybill {

struct LostParts {
  std::set<PartId> ids;
  std::vector<ManifestEntry> losses;  // As in Manifest::GetLosses.
};

// Waits until the node has quarantined its copies of those parts and of their merge inputs, and
// restores every entry that may have their rows. An entry that fails does not stop the others.
// options.on_progress receives the totals.
Task<Status> SalvageLostRows(NodeContext& context, LostParts lost_parts, RestoreOptions options,
                             RowWriter write_rows);

}  // namespace waybill
