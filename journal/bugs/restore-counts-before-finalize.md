# Before finalize, a restore did not declare its uncertain counts

- **Found:** An independent model tester.
- **Symptom:** A resumed restore counted events that it had inserted as `duplicates`, without `uncertain_duplicates`. So did a repeated `quarantine restore`, and a cancelled restore lacked `has_uncounted_events`.
- **Cause:** These fields waited for cluster version 4, since two of them are stored in the log.
- **Fix:** They are written in version 3 too. Release 3 ignores them, and then reports what it always did.
- **Test:** `test_unfinalized_restore_declares_its_uncertain_counts`. The mixed-version simulator allows these two fields.
- **Cost:** None. A task that runs on a node or under a coordinator of release 3 still declares nothing.
