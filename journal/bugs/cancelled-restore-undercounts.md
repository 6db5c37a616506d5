# A cancelled restore counts too few events

**Status.** Fixed: a cancelled restore has exact counts, or reports `has_uncounted_events`. Its test passes.

- **Found by:** a model's review of the manual's limits.
- **Symptom:** A cancelled restore reported 0 inserted events, and the cluster had 64.
- **Cause:** The operation keeps the counts of the coordinator's last poll. The task that aborts a restore returns none, and
  does not wait for the writes in flight.
- **Left in release 3:** No fix was tried, for lack of time. That task would have to finish those writes and return the counts.
- **Test:** `test_cancelled_restore_counts_every_inserted_event`, then expected to fail.
