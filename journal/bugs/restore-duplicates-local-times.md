# A restore stored local times twice across a tzdata update

**Status.** Fixed by [a check before the first insert](../unanswerable-requests.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** After a restore into an unfinalized cluster with newer `tzdata`, a resend stored each local time again.
- **Cause:** Cluster version 2 cannot record offsets, so `ImportUsedOffsets` dropped the backup's record.
- **Fix:** That restore fails before it inserts a row, and asks for the finalize. Only a backup of cluster version 3 has
  a record.
- **Second bug:** A resend that preceded the restore was stored twice too, because the new cluster knew nothing of the backup.
- **Its fix:** Where the two records give a local time different offsets, the restore shifts each row by the difference. If
  the cluster has the shifted row and the backup does not, it omits the row, and finally fails with their number. A row does
  not show whether its time was local, so counting it as a duplicate could lose an event silently. Refusing the whole
  restore was rejected: records cover whole years, so it would withhold all events even if none is repeated.
- **Cost:** A duplicate check for the rows of contradicting periods. Such a restore used to succeed.
- **Its regression:** A tester found that a record has both offsets after such a restore, so that the cluster's own backups
  contradicted themselves. An offset that the backup records too is now no contradiction.
- **Left in release 3:** Events that differ only by the shift cannot be told from each other's copies. A resent series of them gets one too
  many (`test_restore_after_a_resend_with_other_tzdata_stores_a_series_once`, then expected to fail), and one that was not resent can
  be omitted. The restore fails in both cases.
- **Tests:** `test_restore_of_local_times_needs_a_cluster_that_records_offsets`, `test_restore_local_times.py`.
