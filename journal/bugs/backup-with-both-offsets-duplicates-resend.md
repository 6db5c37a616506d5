# A backup that records both offsets duplicates a resent local time

**Status.** Fixed by [a check before the first insert](../unanswerable-requests.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** A cluster with local times of its own restored a backup with other `tzdata`, and was backed up. A new cluster
  got a resend of a restored event, and then that backup. The restore succeeded, and the event was stored twice.
- **Cause:** Since a3aabc3, `ListTimeShifts` skips an offset of the cluster that the backup records too. Before, this
  restore omitted the event and failed.
- **Left in release 3:** No fix was tried. The restore could compare with the cluster's record from before `ImportUsedOffsets`.
- **Test:** `test_backup_that_records_both_offsets_stores_a_resent_local_time_once`, then expected to fail.
