# A restore reports a stored event as omitted

**Status.** Fixed by [a check before the first insert](../unanswerable-requests.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** A cluster stored an event at 10:00Z, was backed up, restored a backup with other `tzdata`, and stored an equal
  event at 11:00Z. The restore of its own backup failed with "1 events were omitted", although both were stored.
- **Cause:** `RemoveShiftedRows` (4d03370) does not check whether the unshifted row is stored. The exception of a3aabc3
  covers only backups that record both offsets.
- **Left in release 3:** No fix was tried. A row that is stored unshifted could count as a duplicate.
- **Test:** `test_own_backup_from_before_a_restore_with_other_tzdata_omits_no_event`, then expected to fail.
