# A restore reversed equal times after a rollback of an accepted loss

**Status.** Replaced by [order stamps](../order-stamps.md). Before cluster version 4, a restore refuses such ties or takes
`--tie-order`. The test of release 2 is deleted.

- **Found by:** an independent model tester. It is a regression of [an earlier fix](restore-passes-write-after-rollback.md).
- **Symptom:** Every copy of `picked_up` was lost, the loss was accepted, and `delivered` was written with the same time
  and backed up. The cluster returned to a snapshot that had `picked_up`. The restore put `delivered` first, and succeeded.
- **Cause:** `IsWrittenLater` takes a stored tie that the backup lacks, and that was not reinserted, for a later write.
- **Fix:** `BackupManifest` records the shard's accepted losses. The rows of such a part that the cluster has again are no
  later writes. The first form exempted every tie within the ranges of a loss. Another tester showed that it reversed a write
  after the rollback (`test_restore_orders_a_lost_epoch_before_a_write_despite_a_loss_in_it`).
- **Cost:** A new field in the backup's manifest, which older releases neither read nor write.
- **Left in release 3:** A backup by a release 2 node does not tell what it lacks, and a regained row has the stamp of a write after the
  rollback, so no fix is possible for it (`test_release_2_backup_keeps_the_tie_order_after_a_rollback_of_a_loss`, then expected to
  fail). The same holds for a backup that lacks the row because of an earlier rollback, and if a merge has
  the regained row in another part than the lost one.
- **Test:** `test_restore_keeps_the_tie_order_after_a_rollback_of_an_accepted_loss`,
  `test_restore_orders_a_lost_epoch_before_a_write_despite_an_earlier_loss`.
