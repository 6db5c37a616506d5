# A repeated `recover` called a seeding replica emptied if it had registered

- **Found by:** an independent model tester. It is a gap of [an earlier fix](recover-calls-seeding-replica-emptied.md).
- **Symptom:** A seeding node was absent from a `recover` that was interrupted, and started before the next one. That one
  said that the node was emptied, and needed `--allow-absent`. No event was lost.
- **Cause:** The node registers and stores the new epoch, so its directory no longer shows that it predates that epoch.
- **Fix:** The node reports the highest index with which its present run registered. If that is of an earlier epoch, it was not emptied.
  It is not dropped as unseeded, and still counts as the shard's one missing replica: on an old copy of the log it may have been a holder.
- **Test:** `test_repeated_recover_accepts_a_seeding_replica_that_has_registered`, in the soak tier, and `ClusterSurveyTest`.
- **Cost:** None. A node that has restarted once more still needs the flag.
