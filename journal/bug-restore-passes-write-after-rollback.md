# A restored event sorted after a write that followed a rollback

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
- **Cost:** Such events may now [lack room](bug-imported-ties.md), which fails the restore instead of reordering them.
- **Open:** After two rollbacks that reuse one epoch, a row that an older backup has restored can have exactly the stamp
  of a later write, so a newer backup's ties go before it. The earlier rule got this case right if the versions happened
  to ascend, but failed after one rollback. Telling the two apart needs a history id in each row, which no part format has
  (`test_backups_of_two_lost_histories_keep_the_tie_order`, expected to fail).
- **Test:** `test_restore_orders_events_before_a_write_after_a_rollback`,
  `test_restore_orders_events_after_those_of_an_earlier_backup`, `TieOrderTest`,
  `test_recover_starts_an_epoch_after_those_of_restored_events`.
