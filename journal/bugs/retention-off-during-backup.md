# `retention set off` did not save the events that a backup had kept

- **Found by:** an independent model tester.
- **Symptom:** A strong count gave 1,500 after `off`, and 1,381 once the backup had ended.
- **Cause:** A backup held the shards' cutoffs, but the topology's went on, and a cutoff never moves
  back.
- **Fix:** The topology's cutoff stops too. Afterwards its next step may cover the time that this
  coordinator saw the backup copy, on the monotonic clock, so it does not fall behind. A duration that
  is not shorter leaves the cutoff alone meanwhile.
- **Regression:** A second tester began the next backup before the shards had followed that step, so they
  kept its events readable. A backup no longer holds back a cutoff from before its start
  (`ShardsReachTheCutoffFromBeforeABackup`).
- **Cost:** Ingest accepts the kept times during a backup. After a restart of the coordinators during a
  backup, the cutoff makes up the earlier share at 10%.
- **Test:** `RetentionDriverTest.LongerDurationDuringABackupSavesTheEventsThatHaveAgedMeanwhile`.
