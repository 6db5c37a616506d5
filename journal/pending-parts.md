# Pending parts

## Problem

`recover` and `accept-loss` omitted a part from the manifest first, and inserted its rows afterwards. Only the
memory of the command knew of that duty. The symptoms were listed as separate bugs:

| symptom | evidence |
|---|---|
| A backup across `accept-loss` succeeded without the salvaged events. | It had 300 of 2,172 events. |
| A part outside the new manifest was damaged during a recovery, and nothing reported it. | `test_repeated_recover_reports_damage_of_a_part_outside_the_manifest` |
| A full node stalled `recover`, which could then advise `--allow-data-loss` although that node had a copy. | `test_recover_full_disk.py` |
| `accept-loss` waited for a copy that the other half of a split kept, and counted too few salvaged events. | `test_salvage.py` |

## Choice

The edit that omits the rows also lists the part as pending. `CheckNoPendingPart` refuses overlapping reads and
backups. A replica that has inserted every row has the coordinator remove the entry; `accept-loss` does so after its
salvage. Without a copy the entry stays, and is reported like any unavailable part. Writes continue, because a row
that is inserted twice is stored once.

| option | outcome |
|---|---|
| A flag on an ordinary entry | Rejected by reasoning. Every user of the entries (merges, fetches, digests, row counts, duplicate checks) would have to skip it. |
| A list in the manifest's header, as for the losses | Rejected by reasoning. After a split it can have all parts of a shard, and the header must fit into one append. |
| **A separate map, stored in the hashed pages** | Chosen. |
| Replace the restore of the quarantines with the pending parts | Rejected. Cluster version 3 and late nodes need that restore anyway, and it fixes the order of equal times. The pending parts follow it, and cost no second write if it has read them. |

`CopyScanner` is the one search for copies, for the survey, the verification and the reinsertion. A repeated request
joins its running scan, so a slow disk needs a longer `--timeout` instead of failing at 30 s each time. That has no
test.

## Which parts are pending

Those that the newest journal needs, the pending parts of the last epoch, and each unlisted part that may have had
two holders: its copies plus the absent replicas. Recording every surveyed part was rejected by reasoning. One lost
disk during a recovery would then block reads for a write that had only that copy, and so never committed.

If such an unlisted insert has no intact copy at the survey, `recover` reports a possible loss. Writes that one power
loss tore on two disks look the same, and need `--allow-data-loss`.

The simulator showed the cost of counting absent replicas. In 2 of 14 seeds of
`FailsIfTheOnlyCopiesAreRemovedAfterTheSurvey`, a part that no replica had afterwards stayed pending, while every
acknowledged event was stored. The operator has to accept that loss.

## The full node

The first guess was that only the restore waited for the quarantine, so it was made to read the parts in place. The
tests still stalled: after a recovery, a node started no replica until every move had finished, because a new journal
would have listed those parts as retired. So it was no donor either, which explains the false advice. The list of
retired parts now omits them, and the wait is gone. So is the role of a full node as a witness, which had worked
around it. A full node of release 3 therefore stalls a recovery that needs it until it has free space.

## A write on an unknown new replica

Two replicas that were cut off while a third and a new one acknowledged a write give the same answers as two whose
peer simply died.

| option | outcome |
|---|---|
| Promote a replica only once two older ones know of it | Rejected. It forbids rebuilding from one survivor. |
| Always require `--allow-absent` | Rejected. It adds a flag to the most common recovery. |
| **Require that every coordinator has run since before the loss** | Chosen. One of them appended the addition, and their topologies enter the survey. |

What remains needs a coordinator that was itself added while all the known ones and both replicas were cut off, and
that is absent too. The answering processes then saw only an outage of etcd and of one peer, as after an ordinary loss, so
the only further rule is the rejected one.

## Counting salvaged events

The sum of the inserted rows is too low after a repetition, and the rows read from the best copy are too low if copies
complete each other. Both are lower bounds, so the command reports the larger one, and "up to N lost" stays true. It
is too high only if both happen. An exact union would need a digest of every block of up to 1,000 parts.
