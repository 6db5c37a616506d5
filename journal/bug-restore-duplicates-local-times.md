# A restore stored local times twice across a tzdata update

- **Found by:** an independent model tester.
- **Symptom:** After a restore into an unfinalized cluster with newer `tzdata`, a resend stored each local time again.
- **Cause:** Cluster version 2 cannot record offsets, so `ImportUsedOffsets` dropped the backup's record.
- **Fix:** That restore fails before it inserts a row, and asks for the finalize. Only a backup of cluster version 3 has
  a record.
- **Still open:** A resend that precedes the restore. The new cluster knows nothing of the backup then, and a row does
  not show whether its time was local, so the restore cannot tell a copy from another event an hour apart. Refusing a
  restore whose record contradicts the cluster's was rejected: records cover whole years, so it would withhold all
  events of the backup even if none is repeated.
- **Tests:** `test_restore_of_local_times_needs_a_cluster_that_records_offsets`. Expected to fail:
  `test_restore_after_a_resend_with_other_tzdata_stores_a_local_time_once`.
