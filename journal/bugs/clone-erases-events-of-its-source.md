# A clone's erasures removed events from its source's restores

Found by an independent model tester. Narrowed; [erasure-lifetime.md](../erasure-lifetime.md#a-clone-of-a-live-cluster) shows why the rest cannot be decided.

- **Symptom.** A wholly restored staging cluster erased 60 shipments and ran `backup` with production's path. Each later restore of production's backups was `done` with 40 of 100 events.
- **Cause.** Its records looked like the owner's, so a restore applied them even when the owner was evidently in use.
- **Fix.** They are marked. A restore into the owner refuses them, and so do every restore and `backup verify` once the owner has begun a backup. A record that
  arrives during the owner's backup fails it, instead of being listed unchecked.
- **Cost.** Two more listings of `erasures/` for each backup, and one for each task of a restore.
- **Test.** `test_only_a_restored_cluster_records_erasures_in_another_directory`, `DisputedRecordIsRefusedForEachBackupThatDoesNotListIt`.
