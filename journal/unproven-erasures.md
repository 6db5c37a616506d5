# Erasures that may never have committed

## Problem

Four paths insert the rows of an insert part whose outcome nobody knows: the confirmation of a shard, `recover`, `quarantine restore` and
`accept-loss`. For an event that is always right. For an erasure, each choice can be wrong. Repeating a refused one deleted events that had
been acknowledged since, and skipping an acknowledged one returns erased events. The first rule, which skipped the entries that a confirmed
replica had decided, had [both faults](bugs/refused-erasure-repeated.md).

## Options

The options that were not chosen were rejected by reasoning, and not built.

| option | outcome |
|---|---|
| Skip it if the head's commit version or order version is higher. | Reinsertions raise both, so a crash among them drops an acknowledged erasure. |
| Record in the manifest the last order version that committed in a confirmed shard. | Exact for one log. But the field must pass through checkpoints, splits and `recover`, release 4.0 drops it, and it says nothing after a lost part. |
| Narrow it to retractions of the earlier events. | It applies half of a request that the client saw fail. |
| Check on the inserting replica. | The shard may be confirmed, and acknowledge an event, before the insert arrives. |
| **The writer omits it if it covers a stored event with a later order version.** | Chosen. A committed erasure would have kept that event out. It needs no state, and reuses the check of a backup's erasures. |

## What the proposed rule lacked

- **Its premise was false.** An event could enter the commit chain behind an erasure that was still in flight, and so get a later order version. If
  the log lost both, and another replica inserted the event first, the rule dropped an acknowledged erasure. Now a covered event waits for every erasure
  in flight, not only for a backup's. The reverse wait stays limited to conditional erasures, because a stream of covered events would starve the others.
- **Alone it is weaker than the old rule.** A refused retraction covers no later event, so any `recover` would apply it, months later. The decided mark
  therefore stays, but as evidence that the request carries. The writer omits such an erasure unless the shard has accepted a loss of erasures at its hash,
  which is the one case in which the mark proves nothing.
- **The check must follow the duplicate check.** After a power loss nearly all undecided erasures are stored already. They need no scan, and
  must not wait for a missing part of their shipment's events.
- **It must ignore pending parts,** because their own reinsertion would wait for them.

## Limits

- A refused erasure that no replica has decided, and that covers no later event, still takes effect late, as any request without an answer may. It then
  removes only events that were first written before it.
- If a failed attempt and an acknowledged write of one shipment, one of them an erasure, are both missing from the log, the first to be inserted again wins.
  I took the two histories for indistinguishable, but a tester showed that `recover` often knows the holders. It now [defers](bugs/recover-prefers-refused-erasure.md)
  an erasure that had too few. The race remains beside an absent or full replica, for an attempt with two holders, for a failed event that was built after an
  acknowledged erasure, and in the confirmation of a shard, which surveys no holders.
- An event that a restore or a mirror inserts keeps its source's order version, so it counts as written at that time.
- A relay can combine an erasure and a covered event in one request, and so in one part. A reinsertion sends the erasures of each 256 KiB first.
- A writer of release 4.0 ignores the evidence.

## Lost erasures

If no copy of an erasure is left on a disk or in memory, no rule can keep its events erased. Erasing shipment A or shipment B leaves the same event parts
until a merge applies it, and the manifest has only the lost part's row count, hash range and one 64-bit digest of all its rows. `accept-loss` could
only drop every older event of those hashes, which destroys acknowledged events to hide a few. A further copy, in etcd or in the journals, moves the limit
from three lost copies to more. Rewriting the parts before the acknowledgement would remove the bytes, at up to 128 MiB for each day of a shipment,
and `erase --wait` already offers that; resends would still return. So the command reports the loss as one of erasures.
