# One order stamp for equal times

## Problem

Events of one shipment and time sort by an order version, which was the log index of their commit and never
changed. Three faults followed.

- A rollback to a snapshot reuses log indexes, so nothing said which of two histories was the later one.
- An event that was lost and sent again had a new version. A restore had to look up the ties in the cluster
  and in the source, and to search for free versions between them. That took about 890 lines, could find no
  room, failed beside 32 MiB of ties, and was quadratic: 200,000 ties did not finish in 150 s.
- An export sorted ties by a hash, so `export | ingest` reversed half of all corrections.

Each patch of the search opened another case; the `bug-*` entries on ties record them.

## Options

**Commit versions that follow the writer's clock.** This was on the main branch for a while. It orders
histories, but leaves the search, depends on one clock, and takes the log index from the commit version, which
a change feed needs.

**A clock stamp alone.** A backup has A before B, a client sends A again, and the restore adds B with its old
stamp: B precedes A. The stored stamp has to change.

**Lowering inside the write.** A write of a duplicate with a lower stamp would rewrite its part. A restore sends
batches of under 1 MiB, and a part has up to 128 MiB, so each part would be rewritten about a thousand times,
within a write's timeout. Not built.

**A second copy of the row with the lower stamp.** It breaks the invariant that an event is in one entry. Not built.

## Choice

The writer takes `max(previous + 1, 2^62 + the cluster's time in microseconds)`. The manifest keeps the previous
value, through splits, shard merges and `recover`. Every copy keeps the stamp, and the lowest committed one wins.

- **Microseconds.** A tie takes one step. With milliseconds, three ties in each of 500 commits a second would put
  the stamps ever further ahead of the clock.
- **Lowering is a separate step.** After a write with duplicates, `OrderRestorer` asks a replica for the rows that
  are stored with a higher stamp. It collects up to 500,000 changes, writes them as [`reorder` rows](change-feed.md),
  and has a replica rewrite the parts with merges of one input.
- **Failed attempts lower nothing.** An insert part that a node has quarantined may never have committed. Its
  retry may follow a tie that clients have already read before it. A merge output has only committed stamps.
- **Older stamps.** Another cluster's log indexes move down by 2^54, below part format 1's 0. Subtracting, instead
  of mapping into one range, keeps the order through successive restores.
- **Cluster version 3** keeps release 3's default mapping and has no search. It refuses a restore that needs a
  change, and names the finalize. The two versions thus map another cluster's log indexes differently, and an
  independent model tester reversed ties with a finalize during a restore. So a finalize is refused while a restore
  runs, and a foreign quarantine entry needs version 4. One mapping for both could not precede part format 1's 0.
- **Cursors.** A lowered row can cross a cursor. A version in the manifest would refuse every cursor of the shard,
  and cannot cover a scan, whose token is the highest of several shards. So a cursor counts the ties before it.
  The first form refused any higher count. An independent model tester showed that a new tie raises the count of a
  descending cursor. Refusing only a lower count let a new tie cancel a lowered one. So a descending cursor also has
  the highest stamp of its returned ties, which every new tie exceeds, and a digest of them, because a tie that a
  restore inserts below that stamp would cancel too. Ascending cursors kept the count, until a retraction could cancel a
  lowered tie. Now every timeline, scan and feed cursor has the digest, and the difference must be that of retracted ties.
  An independent model tester tried all 4,096 cursors over four ties: 486 ascending ones had been wrong, and 128 descending ones
  whose page skipped no tie at all, so the comparison now runs if any tie is stored. With over 16 retractions of one shipment and time there is no search, and the cursor is refused if that time has a reorder.
- **Exports** sort each run of ties on the replica, and read a run of over 1 MiB as a timeline does. A client
  computes its cursor from a line, which has no stamp, so the replica finds the row by its tie breaker.

## Cost

A part stores the difference between a row's two versions, which used to be 0. It now spans the day on which a
block's rows were written: 37 bits, or 4.6 bytes on top of 25 to 30 for an event. [Part format 3](part-format-3.md) has
the measurements, and removes that cost.

## Limits

Two events from before cluster version 4 have only their log indexes, which order one history. These two leave the
same cluster and the same backup, which records neither losses nor a history id, and either may end with a `recover`:

1. A at index 10, snapshot, `accept-loss`, B at 230, backup, rollback. A is first.
2. Snapshot, B at 230, backup, rollback, A at 10. B is first.

| rule | outcome |
|---|---|
| Release 3: the backup's events go first | Wrong in 1. |
| The indexes decide | Wrong in 2. |
| The backup's go first, unless the cluster has a higher epoch | Wrong in 1 without `recover`, and in 2 with it. It compared all differing parts before the restore, and kept an entry for each missing row. A resumed restore found other evidence than the first attempt. |
| Refuse, and take the operator's statement | Chosen. |

A restore refuses if it would put a row after a stored tie that its source lacks, or has with a higher stamp. A
replica lists the ties of each batch, apart from rows that are stored with their stamps, so the memory is that of one
batch. With `restored-first`, the rows of such ties move down like another cluster's, shared ones included, so no free
version is needed. The same list gives another cluster's row the mapping of version 3 if one of its ties has that.

A stored tie with the higher index still counts as the later one, as after every ordinary loss. That is wrong if it came
from an earlier history that was itself abandoned, and then restored or rolled forward to; nothing shows that.

## Insert parts that return after a recovery

Such a part may be a failed attempt, so at first it lowered nothing, and a tie that a client had sent again stayed
behind the others. Three sources of evidence were considered.

- **The node's old journal.** It is not synced for each insert, and lacks the last commit before a crash.
- **Lowering only if no stored tie is crossed.** Two parts of one node are restored in any order, so the second would
  have to cross the first.
- **The epoch (chosen).** `recover` records the highest stamp that it found. A row with a higher one was written after
  the recovery. Lowering it gives the order that `recover` would have given with the node present, whether or not the
  part had committed. A retry from before the recovery keeps its position.

An entry without a record is an operator's copy, and so committed. The mixed simulator showed that an I/O error on the record
also counted as that, and a failed attempt then lowered its retry. Only a missing record counts now, and a purge syncs the removal of the
data before it removes the record.

Before finalize no stamp can change. A node repeats its reinsertion at the finalize, and a salvage inserts every row
and then names the finalize.

An export cursor without a tie count cannot show that a row has crossed it. Comparing the commit order with the stamps
finds one restore but not two, so such a cursor is refused wherever its event has a tie.
