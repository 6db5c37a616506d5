# A purge on an older node deleted the only copy of events

- **Found by:** a model's audit.
- **Symptom:** `quarantine purge` through an upgraded node deleted an entry on a release 1 node whose rows
  the cluster lacked.
- **Cause:** Only the node with the entry looks up its rows. Release 1 does not. Release 2 does, and keeps every
  segment, but only recognizes one by an intact file header.
- **Fix:** The gateway refuses a node of an older release, unless data loss is allowed. So does the command
  line, whose gateway may be older.
- **Cost:** Such a node keeps redundant entries too until its upgrade. A rollback between the check and the
  call is not noticed.
- **Test:** `test_purge_keeps_the_only_copy_on_an_older_node`.
