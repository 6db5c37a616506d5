# A release 1 node ends a restore at the first damaged block

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

- **Found by:** the mixed-version simulator.
- **Symptom:** Under an upgraded coordinator, a restore failed with 0 of 431 readable events inserted.
- **Cause:** A release 1 node gets a range if no upgraded replica is ready, and cannot salvage a part.
- **Left in release 3:** No request makes that release skip a block. The restore fails and names the file, and a repetition on
  upgraded nodes inserts the rest. The simulator accepts an early end only with such a node's error.
- **Test:** `test_restore_by_release_1_nodes_continues_after_a_damaged_block`, then expected to fail.
