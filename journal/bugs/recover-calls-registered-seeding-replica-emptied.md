# A repeated `recover` calls a seeding replica emptied if it has registered (open)

- **Found by:** an independent model tester. It is a gap of [an earlier fix](recover-calls-seeding-replica-emptied.md).
- **Symptom:** A seeding node was absent from a `recover` that was interrupted, and started before the next one. That one
  said that the node was emptied, and needed `--allow-absent`. No event was lost.
- **Likely cause:** The node registers and stores the new epoch, so `predates_epoch` in the survey is false.
- **Why it is open:** That condition proves that the node has held no write of the epoch. Dropping it could hide a loss,
  and there was no time to try another proof.
- **Test:** `test_repeated_recover_accepts_a_seeding_replica_that_has_registered`, expected to fail.
