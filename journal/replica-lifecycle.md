# Replicas that come and go

## Problem

A node's replicas were fixed at start-up. Moves, splits and shard merges create and remove them under
load, and planned work may at most double the p99 of any ten seconds. With 416 batches in that window
and a steady p99 of 12 ms, a step can delay about four batches, so a pause must stay near 15 ms.

## Decisions

These were reasoned, not compared by measurement, unless a number is given.

**Successors get new shard ids.** Narrowing a shard in place would make every message ambiguous about
which range it meant. With new ids, a stale message names a shard that no longer exists.

**Nodes derive the successors' manifests.** The alternative, a snapshot from the coordinator, costs
3 MB for each of six replicas while writes wait. It remains as the path for a node that was down, and
is the ordinary start of an empty replica, which finds the parts by id.

**No part is twice in a manifest.** After split, split, merge, merge, one part could be visible in
two ranges that do not touch. Instead of keying entries by range, a shard merge waits until merges
have rewritten the straddling parts, which a later move needs anyway.

**An unassigned replica drains, then hands over its parts.** Destroying it at once would cancel a
merge or a fetch whose output then has no owner, and would lose the reply of a commit that succeeded,
making the inserted count wrong. A journal of an unassigned replica that a restart finds becomes such
a replica too, so a release has one code path. No log of releases is needed: a journal names its
node, replica ids are never reused, and its position proves that it belongs to this log.

**Seeding is a logged state.** A replica could have declared itself caught up, as one with an empty
disk does. But then three old replicas that are cut off from the coordinators could agree with each
other on a version while two new ones acknowledge writes. A promotion needs an old replica that knows
of the new one, so an old membership is never unanimous.

**The writer is paused for a cutover.** A part in flight cannot commit afterwards, and an uncommitted
insert part must go to quarantine, so nearly every split would have left three entries.

| option | result |
|---|---|
| Hold the reply to the shard's next commit, and cut over meanwhile | My first design. It needs an idle timeout, and the writer of an idle shard then learns of the split up to 200 ms late. Dropped before it was built. |
| Let the old part commit into the successors | Needs holders and heads mapped across shards, and loses the test for an unknown outcome. Not built. |
| The coordinator asks the replicas to pause, for at most 150 ms | Safety does not depend on it. With commits of 100 ms on an overloaded machine, a split left three entries, and `test_manual_rebalancing` failed. |
| The same, but the coordinator waits for the writer's parts in flight, and after a pause the writer syncs before its next part | Chosen. The sync follows the cutover in the log, however slow that is. |

A leaving writer likewise announces itself only between two commits.

## Wrong guesses

- I let successors run the ordinary takeover, expecting about 5 ms. On a loaded machine they started
  their first commit 14 to 45 ms after a split. The writer now keeps its role across a cutover.
- I deleted a shared part when no other local replica knew it. A replica does not know a part that
  left its manifest while the node was down, yet may lack its rows. The simulator found that; a part
  now stays until every overlapping replica holds its rows.
- A journal write that outlived its replica could bring the removed file back.
- A released replica never learns whether its last insert part committed. If the node stopped while
  that part's deleted record was still in a segment, and then got the shard again, the part went to
  quarantine (1 of 19,000 seeds). The replica's last journal now lists it as retired.
