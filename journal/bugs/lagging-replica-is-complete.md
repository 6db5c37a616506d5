# A replica that lacked nearly all data counted as complete

- **Found by:** an independent model tester.
- **Symptom:** For 2 s after a partition, `healthy` was true and `safe-to-stop` approved stopping the
  only holders.
- **Cause:** A report omitted the missing parts that the replica had learned of in the last 2 s, which
  was its whole backlog. Before that update, it knew of none.
- **Fix:** A part is exempt only if the manifest was known to be current less than 2 s before, so that
  the part committed since. A replica with an older manifest reports that it is not caught up. Both use
  existing fields, so coordinators of earlier releases judge an upgraded node correctly. A rebuild is
  cancelled only once the returned replica lacks nothing.
- **Cost:** A replica that neither a coordinator nor both peers have confirmed for 2 s shows as
  `catching_up`.
- **Tests:** `SeedingTest.ReplicaThatWasCutOffReportsItsWholeBacklogAtOnce`.
