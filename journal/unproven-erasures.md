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

## The rule

An erasure outside the log is stored unless there is proof that it never committed. There are two proofs.

1. A replica of a confirmed shard has decided its part, and no accepted loss can have had it.
2. The shard stores an event that it covers, that was written after it, and not by the commit chain that it was part of.

Testers broke the first version four times, always because one clause was missing, or because the proof arrived too late.

| history | what decides it |
|---|---|
| Refused, and later events are in the manifest | Proof 2. |
| Refused, and the log lost the later events too | Proof 2, because `recover` inserts the events of all pending parts on all replicas first. |
| Acknowledged, and a 4.0 writer or a relay committed a covered event with or behind it | No proof: the sender raises the erasure's order version above the covered events of its own part, and, if it was still undecided at the recovery, of the same process's later entries. |
| Refused, and the writer runs 4.0 | The sender evaluates both proofs on its own replica first. |
| Refused after a loss of erasures | Proof 1: its commit version exceeds the loss's `erasure_version`. |

For the third row these were rejected, by reasoning:

- **Oldest first, or erasures first.** It orders one replica only, and makes the second row fail. Raising the version needs no order: the holders of
  the event and of the erasure intersect, and one sender that stores the erasure is enough.
- **Marking the parts of 4.1, and storing all others.** It needs a spare bit in a frozen format, and gives up on refused erasures from before the upgrade.

For the last row the first idea was the loss's `insert_versions.last`. That is a log index, which commit versions can exceed, so it would have dropped
an acknowledged erasure after a restore.

The stages of a recovery are events of pending parts, their erasures, and all other parts. Heartbeats can express only two turns, and a third
would have to pass through coordinators of 4.0. But any two holders include the first or the last replica, so the last one inserts erasures at the end of
its first turn, and the others at the start of their second. Nodes without a replica wait until the shard serves. The simulator found that case in
2 of 1,500 seeds, once it required a recovery to keep the stamps of acknowledged events.

## Later without a clock

A failed attempt raises no head, so the next writer's order versions exceed it only if its clock is right. These were rejected by reasoning:

| option | outcome |
|---|---|
| Compare the commit versions. | A confirmation gives an earlier event a new one, and a recovery keeps that of a failed attempt. Either would drop an acknowledged erasure. |
| Give an erasure the head's order version plus one. | Then a failed event from before an acknowledged erasure counts as later, which any killed writer can leave. |
| Let the coordinators' clocks vote, or keep a floor in their memory. | They share their hosts' clocks, and a restart loses the floor. |
| **Compare the commit versions of events that were not inserted again.** | Chosen. The manifest keeps the last commit version of a confirmed shard. After a recovery, the parts of the erasure's own epoch serve instead. |

The second option of the first table needed such a field to be exact. Here a missing value only removes a proof, so release 4.0 may drop it.

## Limits

- The clocks still decide if the log has lost the later event too, in a second recovery or a merge during the first, or if its coordinator ran 4.0.
- A refused erasure that no replica has decided, and that covers no later event, still takes effect late, as any request without an answer may. It then
  removes only events that were first written before it.
- Two writers can each replicate a part on one head, an erasure and then a covered event, before either commits. If the log loses the commit before a journal has
  it, both outcomes leave the same disks, and no answer is right for both. The event wins: the second writer had synced with the log, so that outcome
  is far more likely, and an erasure can be repeated.
- The confirmation of a shard has no stages, because it must not wait for a particular replica. If etcd is rolled back to before the later event, and a
  power loss erases every position that shows it, the first part to be inserted again wins.
- An event that a restore or a mirror inserts keeps its source's order version, so it counts as written at that time.
- A version is not raised if the only holder of both parts is absent or full.
- Beside a 4.0 writer, an event can commit between the sender's check and the erasure. A sender without a usable replica withholds a decided erasure,
  and sends an undecided one. A 4.0 sender has no rule.

## Lost erasures

If no copy of an erasure is left on a disk or in memory, no rule can keep its events erased. Erasing shipment A or shipment B leaves the same event parts
until a merge applies it, and the manifest has only the lost part's row count, hash range and one 64-bit digest of all its rows. `accept-loss` could
only drop every older event of those hashes, which destroys acknowledged events to hide a few. A further copy, in etcd or in the journals, moves the limit
from three lost copies to more. Rewriting the parts before the acknowledgement would remove the bytes, at up to 128 MiB for each day of a shipment,
and `erase --wait` already offers that; resends would still return. Audit lines and a backup's `erasures/` may name them, but the cluster does not know where those are.
So the command reports the loss as one of erasures.
