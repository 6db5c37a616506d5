# Indexes took all replicas below their reserve, and a merge of runs blocked the part merges

- **Found:** By an independent model tester, on file systems with space for the parts but not for an index.
- **Symptom:** After `node replace`, finalize or `index add`, every write got a 429 until an operator acted. With more space, the
  last merge of an index's runs made every part merge fail, and writes waited for 11 s.
- **Cause:** A build checked the space only before a run, with an estimate that an array exceeds eightfold, and could use most of the
  reserve. Nothing ever removed a run. Its reservation also counted beside the bytes that it had written.
- **Fix:** An index reserves nothing. It grows only while whole margins above the reserve are free, which each step checks, and a task
  of its own cancels the update and removes it one margin lower ([design](../index-space.md)).
- **Test:** `test_index_space.py`, `LaterRunsAreMergedIfTheOldestDoesNotFit` and `ClearAfterACancelledUpdateLeavesNoFile`.
- **Cost:** On a node within two margins of its reserve (12 GiB free at full size), indexed queries scan. Within one, lookups probe a filter for each day.
