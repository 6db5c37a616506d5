# `coordinator replace` waited on the status of the host that it replaced

- **Found:** By `test_fault_matrix.py`, which a model wrote.
- **Symptom:** With the old host cut off from the cluster but not from the command, the command kept
  waiting for the new coordinator to register, which it had.
- **Cause:** The old coordinator answered each status from its memory, so the command never asked another.
- **Fix:** After a status with a `coordinator_error`, it asks each coordinator for a confirmed one.
- **Cost:** Up to 2 s more for each coordinator in such a poll.
- **Test:** `test_replacement_ignores_the_status_of_the_cut_off_host`.
