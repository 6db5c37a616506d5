# `recover` stored a refused erasure whose writer had not restarted

- **Found:** By an independent model tester, in the [fix for chains of 4.0](unproven-erasures-beside-4-0.md).
- **Symptom:**
  1. An erasure got a 503, its writer lost the role, regained it, and acknowledged five more events. `recover` left 0 of 10. That fix had caused this.
  2. Without later events, `recover` stored the erasure although its entry said that it could no longer commit.
  3. Beside a wrong clock, `quarantine restore` stored it once a merge had combined the later events with those of the new epoch.
- **Cause:**
  1. The sender took every later entry of the same process for a link of the erasure's chain. I had assumed that a quarantine has only undecided
     parts, but a recovery also moves the merged ones there that a segment still has.
  2. The segment also kept the erasure's record. The survey made it pending, and its reinsertion from that copy ignored the entry.
  3. The comparison of commit versions tested the epoch of the part, not that of the row.
- **Fix:**
  1. A version is raised only if the erasure's part was first quarantined at the start after a recovery, and so was still undecided when its run ended.
  2. The reinsertion of a part takes the evidence from its entry.
  3. Once a shard has no part left to insert again, the row's epoch decides.
- **Test:** `test_decided_erasures.py`.
- **Cost:** One listing of the quarantine for the pending parts with erasures.

## Still open

- **A node of 4.0 that holds the entry** sends the erasure as it sends a committed one from a merged part. A writer that doubted them all would drop
  acknowledged ones. `recover` could refuse such a node, but the nodes cannot register to be rolled then, and it would block every recovery of a mixed cluster.
  `test_holder_of_4_0_stores_no_refused_erasure` expects to fail.
- **A refused event, and then an acknowledged erasure from a slow clock,** both outside every journal, beside an absent replica. The event has the higher order
  version and the lower commit version. So has an event that followed a refused erasure at the end of a failed chain, or in a log that was rolled back, and letting the
  commit version decide would delete those. A margin of one chain's length would cover some runs; it has not been tried.
  `test_refused_event_defeats_no_erasure_beside_a_slow_clock` expects to fail.
