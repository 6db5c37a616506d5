// Scripted failures, each with the outcome that is promised for it. Each ends its own faults.
#pragma once

#include "simulation/cluster/simulation_run.h"

namespace waybill {

// Every operation finishes and leaves only active replicas, and every forgotten
// node exits. The clients and the faults must have stopped.
void FinishOperations(SimulationRun& run);
// With all but one replica of a shard down, its writes are refused and the other shards' succeed.
void CheckQuorumLoss(SimulationRun& run);

// The following need converged replicas.

// Without any coordinator, bounded reads continue through every node.
void CheckCoordinatorOutage(SimulationRun& run);
// With every disk full, writes are refused and reads continue. Writes resume without a restart.
void CheckFullDisks(SimulationRun& run);
// A node that has lost its disk or all of its parts is complete at the instant that it is ready.
// One whose parts are all damaged heals under load.
void CheckReplicaLoss(SimulationRun& run);
// A part that no replica has is named in the status and fails only some requests, until one copy
// returns or its loss is accepted.
void CheckUnavailablePart(SimulationRun& run);
// In cluster version 3. No replica of shard has part. Returns whether the loss was refused; if
// release 3 has accepted it, its salvage is checked.
bool CheckLossIsRefused(SimulationRun& run, const ShardModel& shard, const CommittedPart& part);
// Only part, which no replica of shard has, loses its events. A copy that returns is salvaged.
void CheckAcceptedLoss(SimulationRun& run, const ShardModel& shard, const CommittedPart& part);
// Of two processes with one name, the one that registered earlier exits.
void CheckDuplicateProcess(SimulationRun& run);
// The log is erased, rolled back or forked. Nothing is deleted, and a recovery, which crashes
// interrupt, brings back each acknowledged event once.
void CheckLogLoss(SimulationRun& run);
// The same, with one holder of the last writes damaged and the other late.
void CheckLogLossWithoutHolders(SimulationRun& run);
// A node is lost for good. A rebuild or a replacement finishes without it, under aimed faults.
void CheckNodeLoss(SimulationRun& run);
// With every disk full, expired parts are deleted, also by nodes that were down or restart. With
// space again, no file outside the quarantine keeps an expired event.
void CheckExpiryOnFullDisks(SimulationRun& run);
// A replica with a slow clock that is cut off just before a write does not omit it a second later.
void CheckStalenessBound(SimulationRun& run);
// Each sampled entry can be restored, twice, and a purge removes every entry of its node.
void CheckQuarantineCommands(SimulationRun& run);

// In some seeds: every successful backup has the earlier events, and a restore counts all that are
// readable.
void CheckBackups(SimulationRun& run);
// In some seeds: a restore, which crashes interrupt, leaves each event with the lower of its stored
// and its copy's order version.
void CheckRestoredOrder(SimulationRun& run);
// The consumer gets every acknowledged change, and stops.
void CheckFeedCatchesUp(SimulationRun& run);
// After a purge, no file has the text of an erased event. No step may follow it.
void CheckErasedBytes(SimulationRun& run);

}  // namespace waybill
