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

The same tester found that [a node of 4.0 stores such an erasure](holder-of-4-0-stores-refused-erasure.md), and that
[a refused event can defeat an acknowledged one](recover-omits-erasure-silently.md).
