# A failed backup became its directory's latest

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

- **Found by:** an independent model tester; the causes by reading.
- **Symptom:** A restore without a name took a backup that was reported as failed.
- **Cause:** An error after the descriptor's rename failed a listed backup. And an abort that failed after
  removing the lock, or found it removed by release 1, left manifests, which look like a lost descriptor.
- **Fix:** A backup with a synced descriptor is `done`, and a commit whose sync fails removes its descriptor.
  The lock is renamed to a marker that hides the backup until its manifests are gone. An abort during the
  commit tries for 30 s to read the outcome, and otherwise says that it is unknown.
- **Cost:** Such a cancellation can take 30 s longer.
- **Left in release 3:** If only release 1 nodes abort a backup, its manifests stay.
- **Test:** `test_backup_that_cannot_remove_its_lock_is_done`, `AbortThatFailsAtAnyStepLeavesNoListedBackup`,
  `AbortRemovesTheManifestsAfterRelease1HasRemovedTheLock`.
