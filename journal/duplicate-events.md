# Removing events that are stored twice

## Problem

Release 4.0 could [store a resend beside an attached part](bugs/resend-during-attach.md). Such a shard returns the event twice,
and each merge that meets both copies fails. It must heal beside that release, without a new format.

## Options (reasoned; only the last two were built)

| option | verdict |
|---|---|
| Retract one copy. | An erasure names an event by its content, so it covers both. |
| Hide the second copy with a local erasure set for its part. | It would correct aggregates too, but only after the same search. Cursors and the scan cache assume one set for all parts. |
| Compare parts in each aggregate. | Every query would pay for a defect that few shards have. |
| **A merge keeps the copy with the lowest stamp.** | Kept. It needs the next one, because a late insert may never meet a large attached part. |
| **Each replica searches once after its start.** | Kept. |

The merge reports the omitted copies as erased rows, which a coordinator of release 4.0 accepts. A holder of that release refuses
it, so a shard heals once two replicas are upgraded. A new holder looks for equal rows only if the outputs have too few, so an
ordinary check costs no more. The k-way scan notices equal rows in a comparison that it makes anyway, so an export has each once
from the start. Timelines and queries are right once the merge has committed.

The search runs only in a shard that has had an attach or an accepted loss. It takes each pair of an old part from level 2 and an
overlapping part with later inserts, scans the smaller, and probes the larger, in a quarter of one background thread. Nothing
records its end, so each start repeats it. Its time on a full-size replica was not measured. `recover` forgets the attach, so
after one only the planned merges remove copies.

## What it hides

A later defect that stores an event twice would now disappear in a merge or an export. So both log an error, and the scripted
simulator tests and the cluster tests' harness fail on it. At first only the merge did, and an independent model tester showed that
every comparison with an export then passed beside five duplicates.
