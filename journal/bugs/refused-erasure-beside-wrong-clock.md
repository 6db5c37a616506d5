# A wrong clock hid the events that followed a refused erasure

- **Found:** By an independent model tester.
- **Symptom:** An erasure got a 503 and its writer died. The other two nodes, one of them 120 s fast or 30 s slow, acknowledged five more events.
  A restart of the cluster, or `recover`, then stored the erasure, and none of them remained.
- **Cause:** "Later" compared only order versions, which come from the writers' clocks.
- **Fix:** An event is also later if its commit version is at least the erasure's, and it was not inserted in the present confirmation or recovery.
  [The design](../unproven-erasures.md#later-without-a-clock) has the options.
- **Test:** `test_wrong_clock_hides_no_event_that_followed_a_refused_erasure`, `LaterEventNeedsNoCorrectClock`.
- **Cost:** 4 bytes in each insert's edit, and an optional field in a manifest's header. A coordinator of 4.0 sets neither, so beside one only the clock counts.
