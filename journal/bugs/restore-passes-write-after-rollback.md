# A restored event sorted after a write that followed a rollback

**Status.** Replaced by [order stamps](../order-stamps.md). Before cluster version 4, a restore refuses such ties or takes
`--tie-order`. The order under wrong clocks is a [limit](../../docs/guarantees.md#limits).

- **Found by:** two independent model testers.
- **Symptom:** The whole cluster returned to a snapshot, a client wrote `delivered`, and the cluster's own backup with
  an earlier event of the same time was restored. The earlier event became `latest`.
- **Cause:** A rollback reuses versions, and a `recover` after it reuses epochs. The restore took a stored event for
  later than the backup's only if its version was higher.
- **Fix:** A stored tie that the backup lacks was written after the backup, unless it was lost before and reinserted.
  `IsWrittenLater` tells a reinserted row by its commit version, which is in another epoch than its order version, or
  beyond the backup's. If a part of the backup that may have ties is damaged, only the order versions decide.
  A row that has to move takes the lowest version that fits; the highest left no room for a newer backup's ties.
- **Second fix:** Restored rows of a lost epoch raised the versions of later writes, and the next `recover` started
  below them, which reversed two plain writes. Its epoch now also exceeds that of each journal's last commit version.
- **Cost:** Such events may now [lack room](imported-ties.md), which fails the restore instead of reordering them.
- **Its regression:** After two rollbacks that reuse one epoch, a row that an older backup had restored could have exactly
  the stamp of a later write, so a newer backup's ties went before it.
- **Third fix:** Only the time survives a rollback. From cluster version 3, a commit version is at least the writer's time in
  milliseconds (`ComputeClockVersion`), so a later history has higher versions. It still exceeds the previous one, so no
  clock can reorder one history. `recover` takes only the epoch from a commit version.
- **Its cost:** Commit versions are further apart, so a tester measured 0.7 more bytes for each event, or 8 to 10% for minimal ones.
  The simulator's clock starts before 2026, so only cluster tests cover it.
- **Left in release 3:** The regression remains before cluster version 3, and if the lost history's versions exceed the time of the restore:
  after a clock error, or over 125 successive ties a second in a shard. No stamp then tells the histories apart, and no part
  format has a history id (`test_backups_of_two_lost_histories_keep_the_tie_order_in_version_2`, then expected to fail).
- **Test:** `test_backups_of_two_lost_histories_keep_the_tie_order`,
  `test_restore_orders_events_before_a_write_after_a_rollback`,
  `test_restore_orders_events_after_those_of_an_earlier_backup`, `TieOrderTest`,
  `test_recover_starts_an_epoch_after_those_of_restored_events`.
