// Some erasures are stored only under a condition, which the writer checks against the head on
// which it commits them, as it checks for duplicates. See journal/unproven-erasures.md.
//
// - One from a backup must cover no event of the restore's target.
// - An undecided one must cover no event that was written after it. Had it committed, it would
//   have kept that event out. Its sender raises its version above the events of its own chain.
// - A decided one must do the same, and be no later than an accepted loss at its hash. Had it
//   committed, the shard would otherwise have it.
#pragma once

#include "replica/state/shard_state.h"
#include "replica/write/row_batch.h"

namespace waybill {

bool CoversEvent(const Erasure& erasure, RowView event);

// Whether the erasure in erasure_row covers an event of parts that is not below cutoff_us.
StatusOr<bool> CoversStoredEvent(RowView erasure_row, std::span<const VisiblePart> parts,
                                 int64_t cutoff_us, ReadMode mode);

// Removes the erasures of batch that fail their condition, given the events which were inserted
// after its erasure_check_version, and advances that version. on_read_error should heal the part.
Task<Status> DropCoveringErasures(NodeContext& context, const ShardState& state, RowBatch& batch,
                                  std::function<void(PartId, const Status&)> on_read_error);
// The same without a wait. Returns false, and changes nothing, if it would need one.
bool TryDropCoveringErasures(const ShardState& state, RowBatch& batch);

// These two keep an event from getting a later order version than a committed erasure that covers
// it, and a conditional erasure from passing an event against which it has not been checked.

// Whether an erasure of either batch covers a row of the other, so that they cannot share a part.
bool HasErasureConflict(const RowBatch& left, const RowBatch& right);
// Whether batch cannot enter the commit chain while batch_in_flight is undecided.
bool MustAwaitCommit(const RowBatch& batch, const RowBatch& batch_in_flight);

}  // namespace waybill
