# Each attach sent the insert parts in flight to the quarantine

- **Found:** While the attach was designed.
- **Symptom:** A restore beside live writes filled the quarantines, although no row was lost.
- **Cause:** An attach replaces the head, so the parts in flight lose their commit.
- **Fix:** The sender pauses the writer around its commit, as a cutover does. The answer to the resumption says whether writes wait, and the next attach then yields to them.
  Deleting such parts instead was rejected: after a rollback of the log, one may be the last copy of acknowledged rows.
- **Test:** `AttachTest.AttachesEveryPartBesideWritesOfOtherTimes`, and `test_restore_beside_writes_quarantines_nothing`.
- **Cost:** Two calls for each attach. A write that meets one waits for it and for a sync, instead of being sent twice. A writer of release 4.0 is not paused.
