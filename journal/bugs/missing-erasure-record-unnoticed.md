# A restore returned erased events if their record was missing

- **Found by:** an independent model tester.
- **Symptom:** With one file of `erasures/` lost, `backup verify` and the restore of an older backup exited with 0.
- **Cause:** Nothing listed those files.
- **Fix:** Each descriptor lists every record that the directory has had, and readers check the latest list. See
  [erasure-lifetime](../erasure-lifetime.md).
- **Test:** `RecordedErasuresTest`, `test_restore_keeps_the_erasures_and_refuses_a_damaged_record_of_them`.
- **Cost:** The commit of a backup reads every record. To restore without a lost one, the operator creates a marker
  instead of removing the file.
