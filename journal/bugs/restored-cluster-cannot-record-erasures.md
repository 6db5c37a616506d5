# A restored cluster could not record an erasure in its source's directory

- **Found by:** an independent model tester.
- **Symptom:** Its backup was refused for the cluster id, so a restore of the old backups returned the erased shipment.
  Nothing said how old a directory's erasures were.
- **Cause:** Only a backup recorded erasures, and only in its own cluster's directory.
- **Fix:** A whole restore notes its source in the topology. A backup into that source's directory records the erasures and
  fails. A restore states the start of the directory's latest backup. See [erasure-lifetime](../erasure-lifetime.md).
- **Test:** `test_only_a_restored_cluster_records_erasures_in_another_directory`.
- **Cost:** Optional fields in the settings and in the operation. The loss of such a record is noticed only once the
  owner has made another backup.
