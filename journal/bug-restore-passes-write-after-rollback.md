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
- **Limit:** Rows do not record their history. After two rollbacks that both reuse an epoch, a row that an older backup
  has restored can pass for a later write.
- **Test:** `test_restore_orders_events_before_a_write_after_a_rollback`,
  `test_restore_orders_events_after_those_of_an_earlier_backup`, `TieOrderTest`,
  `test_recover_starts_an_epoch_after_those_of_restored_events`.
