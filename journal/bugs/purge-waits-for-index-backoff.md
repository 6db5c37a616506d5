# `erase --wait` waited for an index's retry, and failed

- **Found by:** an independent model tester.
- **Symptom:** Beside an index that had stopped growing for lack of space, the command failed after 303 s on a healthy cluster.
- **Cause:** The purge of indexes, new in 4.1, only left a request for the updater, whose backoff grows to ten minutes.
- **Fix:** A purge ends and resets the backoff.
- **Test:** `PurgeBesideIndexBackoffTest`.
- **Cost:** None.
