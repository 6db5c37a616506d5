# A restored log answered a node that had seen a later topology

Seed 607 of the simulator found it. After a rollback of the log, a coordinator answered a sync with `is_current`,
although the request's topology version was beyond the log's head. No wrong read was observed.

**Cause.** A sync was checked only by its cursors and its incarnation, and a new replica's cursor has no position. The
sender also counted as a witness for all of its shards, although the request was for one. Two such requests could
confirm a shard whose writes the log had lost.

**Fix.** A topology version above the log's freezes the log. Registrations soon pass that version, so from cluster
version 2 a sync also carries the topology's position, in a new field. A request for a single shard confirms nothing.

**Cost.** A confirmation may wait for the next heartbeat, up to 200 ms.

**Tests.** `LostTopologyOfASyncWithoutPositionsFreezes`, `LostTopologyFreezesAfterTheLogHasPassedItsVersion`,
`SyncOfOneShardDoesNotConfirmAnother`.
