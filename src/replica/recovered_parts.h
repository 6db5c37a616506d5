#pragma once

#include <set>
#include <vector>

#include "replica/state/shard_state.h"

namespace waybill {

// Accounts for the parts that a node finds at start-up and that no local manifest lists.
class RecoveredParts {
 public:
  // journals are those of the current history. earlier_parts are the entries of the others, which
  // a recovery may have omitted.
  RecoveredParts(NodeContext& context, const std::vector<RecoveredJournal>& journals,
                 std::set<PartId> earlier_parts);

  // Gives each such part to the replicas that it may belong to, or quarantines it. Keeps the parts
  // that cannot be read now for the next call.
  Task<> AssignParts();
  bool HasUnassignedParts() const { return !unassigned_parts_.empty(); }

 private:
  Task<Status> AssignPart(PartId id);
  // Returns false if part overlaps no local replica.
  bool AssignToReplicas(const PartInfo& info);

  NodeContext& context_;
  std::set<PartId> retired_parts_;
  std::set<PartId> missing_earlier_parts_;
  std::vector<PartId> unassigned_parts_;
  int attempt_count_ = 0;
};

}  // namespace waybill
