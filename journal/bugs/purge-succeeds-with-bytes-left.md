# `erase --wait` succeeded while nodes had the erased bytes

- **Found by:** an independent model tester.
- **Symptom:** They stayed in a part that a split had shared, on a node that had missed a `recover`, and in a quarantine
  entry that two purges rewrote at once.
- **Cause:** A shard without erasures reported success without a look at its parts. The gateway skipped the nodes
  without an incarnation, which a recovery clears. Each job listed the quarantine once, and missed the other's
  replacement.
- **Fix:** Every partly visible part counts as dirty. Every node with an address must report. One job at a time checks a
  node's quarantine. A pending part with erasures makes the purge wait.
- **Test:** `ErasurePurgeTest`, `test_purge_names_a_node_that_has_missed_a_recovery`.
- **Cost:** The command waits for the rewrites of every recent split.
