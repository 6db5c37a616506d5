#include "replica/transfer/reconciliation_plan.h"

#include <algorithm>

namespace waybill {
namespace {

bool CanStillCommit(const UnlistedPart& part, const ShardState& state, const Topology& topology) {
  if (part.state == UnlistedPart::State::kRetired) return false;
  if (state.GetKnownIndex() >= part.max_version) return false;
  // Only its creator commits a part, and only until that node registers again.
  const PartId id = part.entry.part.id;
  const proto::Process* creator = topology.FindProcess(id.GetCreator());
  if (creator != nullptr && creator->incarnation() > id.incarnation &&
      creator->incarnation() <= state.GetKnownIndex()) {
    return false;
  }
  if (part.state == UnlistedPart::State::kPendingInsert) {
    return state.CanCommitInsert(id, part.expected_head_version);
  }
  return std::ranges::all_of(
      part.inputs, [&](PartId input) { return state.GetManifest().FindEntry(input) != nullptr; });
}

}  // namespace

ReconciliationPlan PlanReconciliation(const ShardState& state, const Topology& topology,
                                      LogIndex incarnation) {
  ReconciliationPlan plan;
  plan.is_caught_up = state.GetKnownIndex() >= incarnation;
  for (const auto& [key, part] : state.GetIncompletePartsByVersion()) {
    if (!part->stored) plan.parts_to_fetch.push_back(part);
    if (!part->is_unavailable && part->entry.insert_versions.first <= incarnation) {
      plan.is_caught_up = false;
    }
  }
  std::ranges::stable_sort(plan.parts_to_fetch, std::greater(),
                           [](const LivePart* part) { return part->entry.level; });

  for (const auto& [id, part] : state.GetUnlistedParts()) {
    const ManifestEntry& entry = part.entry;
    // No manifest will list an expired part, but its creator may be waiting for this copy's sync.
    const bool is_expired = entry.part.IsExpired(state.GetCutoff());
    if (CanStillCommit(part, state, topology) && (!is_expired || part.has_seen_all_edits)) continue;
    if (part.state == UnlistedPart::State::kPendingInsert && !is_expired) {
      if (!state.IsConfirmed()) continue;
      plan.parts_to_quarantine.emplace_back(id, part.has_seen_all_edits
                                                    ? QuarantineReason::kUncommitted
                                                    : QuarantineReason::kUnknown);
    } else if (state.CanDeletePart(entry, entry.visible_range)) {
      plan.parts_to_delete.push_back(id);
    }
  }
  return plan;
}

}  // namespace waybill
