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

}  // namespace waybill
