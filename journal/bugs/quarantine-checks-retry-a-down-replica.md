# Each check of a quarantine entry waited for a down replica

- **Found:** By an independent model tester.
- **Symptom:** While a shard's first replica was down, `erase --wait` took 0.8 s for each quarantine entry, and over 6 minutes for those of one `recover`.
- **Cause:** Each search for rows began with the first replica, and waited 750 ms for its reconnection.
- **Fix:** These searches and the comparisons of order try the reachable replicas first.
- **Test:** `RowSearchTest`.
- **Cost:** None.
