# A cancelled restore counts too few events

- **Found by:** a model's review of the manual's limits.
- **Symptom:** A cancelled restore reported 0 inserted events, and the cluster had 64.
- **Cause:** The operation keeps the counts of the coordinator's last poll. The task that aborts a restore returns none, and
  does not wait for the writes in flight.
- **Open:** No fix was tried, for lack of time. That task would have to finish those writes and return the counts.
- **Test:** `test_cancelled_restore_counts_every_inserted_event`, expected to fail.
