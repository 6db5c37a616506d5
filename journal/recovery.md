# Recovery

[Evidence in a recovery](recovery-evidence.md) corrects what this entry says about intact replicas.

etcd can lose its data or return with an old copy. The replicas still have every acknowledged event,
each on two of three disks, but no disk says exactly which parts were live: a journal lags by 200 ms
or more, and an acknowledged insert may exist only as a segment record of unknown outcome.

## Keep one manifest, and insert the rest again

Two designs were considered; only the second was built, so the comparison is reasoning.

- **Reconstruct the last manifest** from all journals and part files. It has to decide which merge
  outputs replace which inputs, across forks, and one wrong decision doubles or drops rows.
- **Take any one journal's manifest, less the parts that nobody has as a file.** A subset of one
  version has no duplicates. Every other part goes to quarantine and is inserted again, and inserts
  are idempotent. The choice of journal affects only the amount of work, so `recover` takes the one
  that keeps the most rows.

The price is a phase in which the manifest is incomplete. The topology lists the replicas that have
yet to restore, and the shard refuses clients until the list is empty.

## An unfinished upload is a frozen log

A freeze is a field of a log record, and only the last record's field counts. Every record of an
upload sets it, except the last. So the coordinators need no recovery state: they refuse everything
on a frozen log anyway, and any of them appends a recovery record if the log is empty or frozen and
has the expected head. A second run starts a later epoch, whose first record deletes the old records
and pages in the same transaction. Of two concurrent runs, one loses the guard.

A coordinator whose state contradicts the log appends a freeze record on top of whatever head it
finds, and then polls for a later epoch.

## Fencing by restart

A registered node has deletions, spills and journal writes in flight. Draining them would need a
second shutdown path that only a disaster runs. A node that waits to register changes no file, and
the crash path is well tested, so a surveyed node executes itself again. A first survey without the
fence checks that the recovery can succeed, so that a refusal leaves reads running. A node that a
coordinator still answers refuses the survey, which protects a healthy cluster from a wrong seed.

## Which replicas are intact

Any two replicas hold every acknowledged event only if neither was emptied. A journal proves nothing:
a node writes one before it has fetched a part. So a replica sets a durable flag once it holds the
whole manifest as of its registration, with no exception for unavailable parts, and never during a
restore. A replica that has lost its journal clears the flag. A directory from a backup keeps it,
which no local evidence can reveal; `recover` therefore uses all three replicas when it can.

## A topology that changes

With splits, merges and moves, the nodes' stored topologies differ, a journal may belong to a
predecessor or a successor, and a shard may have four replicas. This section is reasoning unless it
gives a count.

**Hash ranges, not replica ids.** A split gives every replica a new id, so a flag for each id would
be absent on all three nodes until their next file write, and a log loss in that window would look
like three emptied disks. A range needs no write at a split.

**At most one missing, not at least two intact.** Any two active replicas can hold a write, so four
replicas need three answers. The newest stored topology can be older than the truth, and two orderings
make that harmless:

- A seeding replica reports that it is seeded only after it has stored its range. So a seeding
  replica that answers without the range has never been a holder, and is dropped. One that has the
  range, or does not answer, counts as a possible holder.
- A released replica deletes parts only after it has stored the release. So a node that claims a range
  has the data. The cost was that a node with no free byte at all could not free a released replica's
  space, until the file got a spare slot ([retention](retention.md)).

One case stays undetectable: both holders are absent, one is new, and no answering node stored its
addition. Requiring two old replicas to store an addition before the promotion would close it, but
would forbid rebuilding a shard from its one surviving replica. Nothing is deleted in that case.

**Which topology is newest.** Not the one with the highest version: on a regressed log, the
registrations of restarted processes soon pass the version of a lost split. The order is epoch, last
replica id, last membership change, version. Two branches can still both have progressed, so every
node that claims a range becomes a replica of its shard, whether or not the chosen topology lists it.
All replicas get new ids, from a range for each epoch, because two branches can give one id to two
nodes, and registration would refuse one of them.

**Shared parts.** The first plan was to choose a journal for each shard alone, and narrow its entries.
That loses events. If the lower successor's journal lists a straddling part and the upper one's
predates it, the part is live on the node, is never quarantined, and its upper rows are never inserted
again. So a part is kept only if it was chosen for all of its hashes. A part that one successor has
already rewritten is therefore inserted again, which costs time. Comparing versions would avoid that,
but versions of two branches do not compare.

**Extra replicas stay.** Dropping a leaving replica at once would skip the evidence that a release
needs, and its quarantine may hold an only copy. Repeating the operation removes it.

**What the simulation found.** The test loses or regresses the log shortly after a random step of
replace, split, replace and merge, with at most one node absent or emptied. Its first 4,000 seeds lost
and doubled nothing, but 5 ended in a needless refusal:

- In 3, a released node registered on a log from before its release, overwrote its stored topology,
  and then counted as emptied. I had assumed that journals are the only witnesses of a regression, but
  this node has none left. A registration now also presents the last stored shard change.
- In 2, a node refused the survey because a coordinator "answered" it: a sync that needs no write
  succeeds on a frozen log. Only a current answer counts now.

After both fixes, 6,000 seeds passed. An older test also showed that the last request of an
interrupted run can land after the next run has inspected the log; that run now starts over.

| removed safeguard | failing cases |
|---|---|
| The promotion waits for the stored range | 6 of 6 in its own test |
| The deletion waits for the stored release | 6 of 6 in its own test |
| Both, and the restore ignores an entry's shard id | 4 of 200 in the random test |
| A part is kept only for all of its hashes | 0 of 1,200 in the random test; only a unit test covers it |

## Holes that were not about `recover`

- **Merge outputs at start-up.** An output that no manifest listed was deleted as a failed merge. On
  a regressed log it can be a node's only copy of acknowledged rows, with the journal edit lost in
  a power failure. Syncing the journal before each deletion would add a sync to every merge. Such
  an output is now quarantined, which costs one entry for a merge that a crash interrupts.
- **Peers spread a fork.** Replicas pass edits and log positions to each other. Two forks reuse the
  same indexes, so a replica could adopt the other fork's position and stop being a witness. A peer
  with another history id now has to match a digest of the part ids.
- **A foreign journal superseded the real node**, because it was checked after the registration.
  The coordinator checks it now.

## What the tests found

- A checkpoint round of the old epoch continued in the new one, whose pages then lacked the history.
  2 of 368 simulated cases.
- The first progress measure was the shard's row count, which live writes raise, so a stalled
  restore never timed out. Replicas now report the rows that they restored.
- The simulated power loss dropped the journal edits of the only witness, and the old log looked
  intact. No evidence is left in that case, so `--force` exists.
- Shards first accepted writes during the restore. Nothing was lost or doubled, but the history
  checker saw a resent event counted as `inserted`. Only the restore's own writes pass now; the times
  below were taken before that change.
- The grace period for witnesses ran while the coordinators were still starting, and `recover` called
  an old log intact. 2 of 3,190 simulated cases.

With the read refusal removed, or with unexplained merge outputs deleted again, the matching simulated
test failed on 12 of 12 seeds.

## Time

4 shards of 20,000 parts, 41,667 events/s and 2,500 lookups/s, etcd erased under running nodes, three
times in a row without a purge. The 32-core machine had a load average of 105 to 209 from other work,
so the times are noisy. Each run verified all 834,000 acknowledged events, with no wrong answer.

| run | `recover` | new quarantine entries on 12 nodes |
|---|---|---|
| 1 | 12.6 s | 339 |
| 2 | 36.2 s | 802 |
| 3 | 21.9 s | 1,148 |

The restore is proportional to the parts outside the chosen
manifest, so a replica that was down for a long time, or an unpurged quarantine, slows it.
