# After a rollback had undone an erasure, later backups restored without live events

- **Found by:** an independent model tester.
- **Symptom:** The backup was `done` with 10 events, and its restore into an empty cluster stored none.
- **Cause:** A restore applies every record of the directory, and no backup noticed one that its cluster lacked.
- **Fix:** A backup fails if such an erasure covers a stored event, and names both remedies. Applying only the later
  records to a backup was rejected: an accidental rollback would then silently return erased events to every later
  restore.
- **Test:** `test_only_a_restored_cluster_records_erasures_in_another_directory`.
- **Cost:** Backups into that directory fail until the operator repeats the erasures. Every range reads its records.
