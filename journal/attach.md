# Attaching the parts of a backup

## Problem

A restore decoded every row and sent it through the write path, so each was checked, encoded, merged and merged again:
about 480,000 events a second for a shard, or two days for a replica. The backup already has the merged parts. The limit is
their 24 bytes an event: one read, three writes and two transfers, at the 400 MiB/s that a node may send.

## The commit

An attached part has no duplicate check, so it must not share a row with any other entry, nor with a part in flight.

| option | outcome |
|---|---|
| Compare and swap the head, as an insert does | Beside live writes it always loses. After a disaster, clients return before the restore ends. |
| Send it through the writer's chain | The restore would have to run on the writer, and follow that role. |
| Name the source in each entry | Merges mix sources, so the name would soon be lost. |
| The coordinator checks the overlap | Chosen. |

The sender has seen every insert up to `checked_version`, and keeps the ranges of all that were not its own attaches. The
coordinator refuses the commit if an entry with a later insert overlaps it. Otherwise it replaces the head, so the parts in
flight lose and are checked again. Live writes occupy only their own days, and the others are attached beside them.

A lost attach can win later, because a merge may cut the overlapping entry by days. So no holder could ever delete its
copy. A notice from the sender can be lost with the sender. Instead the commit is valid for 1,024 log records, and each
request to a holder renews that lease.

The sender [pauses the writer](bugs/attach-quarantines-parts-in-flight.md) around the commit. A resumed restore
[recognizes its predecessor's parts](bugs/resumed-restore-inserts-its-day.md) by their digests. A backup lists the
parts that span days last, since each would occupy them all.

## The copy

Only the footer names the cluster and the part. The copy gets a new footer first, and is then verified as any download.
A part with hidden, expired or erased rows, or with order stamps that must be mapped, goes through a merge of one input.
An independent model tester found that only the backup's erasures were applied, and not the shard's own. One that commits
while a part is in transit hides its rows at once, but removes their bytes only with the next rewrite.
Format 3 has the range of its stamps in the footer, which the head needs; older parts are rewritten for that reason too.

## Results

One shard, into an empty cluster, on a machine at a load average of 60 to 75. The times include the operation's phases.

| restore | events | seconds | million events a second | CPU seconds for a million |
|---|---|---|---|---|
| release 3 | 3 million | 25.8 | 0.12 | 14.8 |
| attached, with the pacer's additive rise from 16 MiB/s | 20 million | 5.6 | 3.6 | 0.30 |
| attached, and an idle node's rate rising fivefold in each step | 20 million | 3.8, 3.8 | 5.2 | 0.21 |
| attached, from release 3's backup, which is rewritten | 20 million | 10.5 | 1.9 | 0.94 |

On a quiet machine release 3 had reached 0.48. A restore beside the full load, and one of full-size days, were not measured.
