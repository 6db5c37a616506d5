#pragma once

#include <algorithm>

#include "replica/state/shard_state.h"
#include "replica/write/row_batch.h"

namespace waybill {

// Removes the rows of batch that the shard's erasures cover, so that a resend stores no byte. Fails
// with kUnavailable while some are on their way here. A lost part must not stop all writes, so it
// only makes the count uncertain: reads and merges apply its erasures if it returns.
inline Status DropErasedRows(const ShardState& state, RowBatch& batch) {
  const ErasureIndex& index = state.GetErasureIndex();
  const LivePart* const missing_part = index.FindMissingPart(state.GetHashRange());
  if (missing_part != nullptr && !missing_part->is_unavailable) {
    return state.GetErasures(state.GetHashRange()).status();
  }
  batch.may_have_erased_rows |=
      missing_part != nullptr ||
      std::ranges::any_of(state.GetManifest().GetPendingParts(),
                          [](const auto& part) { return HasErasureRows(part.second.part); });
  if (index.GetSet() != nullptr) batch.RemoveErasedRows({.set = index.GetSet()});
  return OkStatus();
}

// Whether the replica has a part with erasures that may have committed after version.
inline bool MayHaveLaterErasures(const ShardState& state, LogIndex version) {
  const auto is_undecided = [](const auto& element) {
    return element.second.state == UnlistedPart::State::kPendingInsert &&
           HasErasureRows(element.second.entry.part);
  };
  const auto is_later = [&](PartId id) {
    return state.GetIndex().FindPart(id)->entry.insert_versions.last > version;
  };
  return std::ranges::any_of(state.GetUnlistedParts(), is_undecided) ||
         (state.GetVersion() > version &&
          std::ranges::any_of(state.GetErasureIndex().ListPartIds(), is_later));
}

}  // namespace waybill
