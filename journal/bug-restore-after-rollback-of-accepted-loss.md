# A restore reverses equal times after a rollback of an accepted loss (open)

- **Found by:** an independent model tester. It is a regression of [an earlier fix](bug-restore-passes-write-after-rollback.md).
- **Symptom:** Every copy of `picked_up` was lost, the loss was accepted, and `delivered` was written with the same time
  and backed up. The cluster returned to a snapshot that had `picked_up`. The restore put `delivered` first, and succeeded.
- **Cause:** `IsWrittenLater` takes a stored tie that the backup lacks, and that was not reinserted, for a later write.
- **Why it is open:** That row has the same stamp as a write after the rollback, and a backup does not record accepted
  losses. A fix would copy `ManifestSnapshot.losses` into `BackupManifest`, and leave `source_version` unset for the ties
  that a loss covers. There was no time to try it.
- **Why the earlier fix stays:** Its bug gave the same wrong order after a rollback alone, without a loss of every copy.
- **Test:** `test_restore_keeps_the_tie_order_after_a_rollback_of_an_accepted_loss`, expected to fail.
