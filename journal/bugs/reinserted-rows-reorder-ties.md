# `recover` and restores reversed events with equal times

- **Found by:** three independent model testers.
- **Symptom:** `latest` returned the earlier event for good after `recover`, after a failback, and after
  a restore into a snapshot of the same cluster. By reading, also after a 16th restore.
- **Cause:** The first copy of a row to be inserted gives it its order, and `recover` could take a
  failed attempt first. Foreign rows all went below the target's own. A backup's versions could exceed
  the target's log index. The import has 15 steps.
- **Fix:** Replicas restore one after the other, the most recent first, and each takes its uncommitted
  entries last. For a foreign backup, `ImportTies` places a row between those of its ties in the backup
  that the target has, and ranks the versions that the import cannot hold. A part's commit version is at
  least its rows' order versions. Giving all restored rows new versions was rejected: they would follow
  the live events of a cluster that took over before its restore.
- **Cost:** A recovery's restore is sequential within a shard. A restore into times that the target has
  reads the target once more, and the backup for each new tie. Older releases keep their rules.
  [Later fixes](imported-ties.md) cover foreign quarantine entries and the ties of one batch.
- **Test:** `RecoveredTieOrderTest`, `TieOrderTest`, `test_order_survives_a_failback`,
  `test_order_survives_a_restore_into_a_snapshot`.
- A fourth tester saw restored rows pass a later event of the target, so they now stop before the next
  stored tie, or are [omitted](imported-ties.md).
- A writer that was cut from its peers needed [a second turn](failed-commit-restored-first.md).
