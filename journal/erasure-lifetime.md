# An erasure ends only on evidence

## Problem

Testers found five ways in which erased events returned. In each, some code took an erasure as absent or as finished without
evidence. Release 4.0 must run beside the fix and read all that it writes, so no format could change. The options that were not
chosen were rejected by reasoning, and not built.

## Expiry

| option | outcome |
|---|---|
| Refuse an erasure of long-expired times | Backups and mirrors still have those events. |
| Never drop an erasure | Memory grows without a bound, and the shipment id stays forever. |
| Change `IsErasureExpired`, or add a cutoff for erasures to the request | A holder of release 4.0 recomputes the dropped rows, and would refuse the merge. Refused insert merges stop writes. |
| **Lower the merge's cutoff** | Chosen. Holders take it from the request. |

I expected a loop, in which the planner rewrites a part for its expired events and the lowered cutoff keeps them. There is none,
because a merge gives the erasures an output of their own. The paced purge uses the same cutoff, or it would rewrite that output
every ten minutes. The age is the row's order stamp, which the writer now also assigns to mirrored and restored erasures.

## Missing records

A descriptor lists all records that the directory has had, so the latest list is enough, and deleting a backup loses nothing.
A lost record raises two questions.

- **Does the next backup fail?** No. One flipped bit would stop all backups. Its parts have the cluster's erasures, so it lists the
  record as lost, and its restore does not need it. The earlier backups still do.
- **How does an operator restore an earlier one anyway?** Removing the file used to say so, but that now looks like the fault.
  A flag of `restore` would be a new field that release 4.0 ignores, and `backup verify` would fail forever. A marker file serves both.

## A restored cluster

Its erasures must reach the source's directory. If any cluster could write them, one mistyped path would remove events from every
later restore of another cluster's backups, so the cluster needs evidence that it was restored from there.

| evidence | outcome |
|---|---|
| The restore in the list of operations | Only 128 are kept, and a recovery loses them. |
| A marker in the directory | A restore must work on a read-only one. |
| **The source's id in the topology's settings** | Chosen. Nodes store it, so it survives a recovery. A coordinator of release 4.0 drops it with a change of the settings; another restore adds it again. |

The operation ends as `failed`, although it has recorded the erasures. A nightly job that still has the old path must not report
backups that do not exist.

My first version took any restore that had begun as the evidence. A tester restored one shipment into a staging cluster, ran `backup` with
production's path, and production's backups then restored 40 of 100 events. The restore must now be whole and `done`, and a later backup
of the owner ends the permission. A full clone with the wrong path can still record its erasures before that backup. The command's error
then says how to undo it, the owner's next backup fails, and a restore counts the omitted events as `erased`. Only a new flag would close that.

## A clone of a live cluster

Take a cluster that is restored from a directory, erases a shipment and runs `backup` with that path, and then a restore into a third cluster.
If the first has replaced a lost owner, the restore must succeed without the shipment. If it is a clone beside a live owner, it must return the
shipment or refuse. The commands, the directory and all that these two clusters can see are the same in both histories. The owner need not
be running in the second, and may be in the first, so not even a probe of it would tell them apart. No rule gives both results; only a further
statement by the operator, such as a flag, could.

The histories differ from the moment at which the owner acts, and from there on nothing is omitted silently:

| the owner | result |
|---|---|
| Is the target of the restore | The restore is refused. |
| Begins a backup | It marks the record as disputed, and restores and `backup verify` are refused. If the backup finds no event that the record covers, its descriptor lists the record, and it can be restored. The earlier ones stay refused: a tester found that they can have events which the owner has since expired. |

I first meant to ignore a disputed record. But a replaced owner that returns and runs its nightly backup once would then bring erased events back.
Until the owner acts, a restore states how many events it has omitted as erased. The backup still has them.

## A lost part with erasures

Refusing the writes of its hashes would stop the whole shard to protect a count, so the count is uncertain instead. A replica's
memory has only hashes and digests, from which no erasure row can be rebuilt. But the events that they cover have the ids, so the
salvage retracts those. With no copy on a disk or in memory, nothing in the cluster says which events were erased.
