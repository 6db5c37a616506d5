# Evidence in a recovery

Trials of release 1 found two faults. First, with one holder stopped and one part file deleted on the
other, `recover` exited with 0 and 9,501 events were gone. Second, one flipped bit on a lagging replica
stalled it. Both have one cause: it trusted a stored "intact" flag and file sizes, and dropped from
the manifest whatever nobody had as a file.

## Why the tests missed it

The simulator's log-loss phase began after every replica had converged, and then made one node absent
or empty. It never damaged a file, and never combined damage with absence. The random process test
also waited for a clean `verify` first. Both followed the promise to survive one fault, and never asked
whether `recover` *refuses* after two. Now they damage a node before and during the recovery, and the
simulator damages one holder while the other is late. With the new check removed (`no_part_census`),
seed 77 lost an event.

## Options

The first three were rejected by reasoning, not built.

| option | why not |
|---|---|
| Clear the stored flag when a running node loses a part | Misses damage at rest. |
| A replica that lacks any part of its journal is not intact | A follower often lacks the newest part. It would also refuse three replicas that each lost another part. |
| Verify every part | Reads 2.5 TB per node while the cluster is down. |
| **Account for each part of the newest journal across all answering replicas** | Chosen. |

A committed part had two holders, so one of them answers. It has the part, or has deleted it after a
merge, and then its journal is newer. So each part of the newest journal must have a copy: a file, a
segment record or a quarantine entry. An older journal that had reached the part's last insert may
substitute its own parts. Only the parts that some replica lacks are read, so the cost follows the
lag. The selector sees only those verified files, which fixes the second fault. After the restores, `recover`
verifies the reinserted parts again, to notice damage in between.

The argument needs "deleted implies a newer journal", which was false: edits were never synced, so
after a power loss every journal could list deleted parts. The reconciler now syncs the journal before
it deletes. That is one `fdatasync` per merge, off the commit path; its cost was not measured.

## What no survey can see

An older copy of a directory looks like a node that stopped earlier. A damaged record that no journal
lists looks like a torn write, and refusing on those would refuse after ordinary power losses. Only
an empty `segments/` is unambiguous, because a node now always keeps a file there. For the rest, every
node inserts its quarantined parts of earlier epochs at each start. A stored "done" mark would save
the repetition, but is a new stored field, and a purge ends it too.

## Purge

A purge looks up each row with a strong read. A dry-run flag on writes was rejected, because release 1
would ignore the flag and insert.

## Wrong guesses

The first process test for the second fault used a split, and passed on release 1: the journals did not tie, because
the selector estimates the rows of a straddling part. Merging the halves again gives the exact tie.

## Evidence that outlives a coordinator

With both holders on old copies and an empty etcd, only a coordinator knew of a write, and only until its restart.

| option | verdict |
|---|---|
| Store the log position. | Registrations and merges raise it, so it cannot tell a lost write from a journal's unsynced tail. |
| Sync before each acknowledgement. | It adds a sync to the commit path. |
| Keep it in the etcd member's directory. | The remedy for a corrupt log erases that. |
| **Store each shard's last insert in the background.** | Chosen. At most five overwrites and syncs a second; `recover` applies the check that it had for running coordinators. |

What remains is a write that no surviving disk has recorded: all coordinators stopped within 200 ms of it, or
their directories are old copies too.
