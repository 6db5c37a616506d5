# Backups failed without need

- **Found by:** an independent model tester.
- **Symptom:** One failed at its twentieth crash although each attempt progressed; one failed beside a
  prune if the nodes had different user ids; all failed after one under a fast clock, which also
  silenced the alert. By reading, a full-size commit could exceed the timeout of a call.
- **Cause:** Only restored events reset the attempt count; a repeated start truncated another user's
  lock file; the name came from one clock; one job listed every part of a shard.
- **Fix:** An attempt that leaves fewer bytes than any before resets the count. An
  existing lock suffices. A coordinator that is 10 s ahead of most nodes uses their time, and the metric
  takes the last backup in the log. A commit checks 256 parts in each job.
- **Cost:** A commit opens each part instead of listing directories.
- **Test:** `ProgressingBackupTest.SurvivesAnyNumberOfCrashesWhileItProgresses`,
  `BackupDirectoryTest.RepeatedBeginDoesNotNeedToWriteTheLock`,
  `RetentionDriverTest.BackupIsNotDatedByAFastCoordinator`.
