// The erasures that a restore stores must cover no event of its target. The writer checks that
// against the head on which it commits them, as it checks for duplicates.
#pragma once

#include "replica/state/shard_state.h"
#include "replica/write/row_batch.h"

namespace waybill {

// Whether the erasure in erasure_row covers an event of parts that is not below cutoff_us.
StatusOr<bool> CoversStoredEvent(RowView erasure_row, std::span<const VisiblePart> parts,
                                 int64_t cutoff_us, ReadMode mode);

// Removes the erasures of batch that cover an event which was inserted after its
// erasure_check_version, and advances that version.
Task<Status> DropCoveringErasures(NodeContext& context, const ShardState& state, RowBatch& batch);
// The same without a wait. Returns false, and changes nothing, if it would need one.
bool TryDropCoveringErasures(const ShardState& state, RowBatch& batch);

// Whether a conditional erasure of either batch covers a row of the other. Such batches must not be
// in flight together, because neither has been checked against the other.
bool HasErasureConflict(const RowBatch& left, const RowBatch& right);

}  // namespace waybill
