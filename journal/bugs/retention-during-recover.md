# An unconfirmed retention change deleted events during `recover`

- **Found by:** an independent model tester.
- **Symptom:** A request that got a 409 before and after the recovery got a 200 during it, and 100,000
  events were gone.
- **Cause:** The plan counts manifest entries, and the events were still in the quarantines.
- **Fix:** A change that raises the cutoff gets a 503 while any shard is restoring. The gateway repeats
  the check for an older coordinator.
- **Cost:** The retention cannot be shortened until the recovery ends.
- **Test:** `RetentionChecksTest.CutoffDoesNotRiseDuringARecovery`.
