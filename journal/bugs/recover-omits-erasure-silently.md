# `recover` omitted an acknowledged erasure without saying so

- **Found:** By an independent model tester, in the [rule for unproven erasures](../unproven-erasures.md).
- **Symptom:** Five events got a 503, and a node with a slow clock then acknowledged their shipment's erasure. After a crash of all processes and a `recover`
  without one replica, all 10 events were back. The command reported success.
- **Cause:** The refused events have the later order version, which counts as proof that the erasure never committed.
- **Mitigation:** `recover` names the pending parts with erasures before it writes the log. Once the shards serve, it restores one quarantine entry of each again, and
  reports what the writer omits, also as `omitted_erasures`. It skips the parts that a replica has decided. That needs no new message.
- **Test:** `test_recover_reports_an_erasure_that_it_omits_beside_a_slow_clock`.
- **Cost:** One listing of each quarantine, if such a part exists. It also reports an erasure that was rightly omitted. A run that only finishes an interrupted one reports nothing.

## Still open

The erasure is omitted all the same. `test_refused_event_defeats_no_erasure_beside_a_slow_clock` expects to fail.

Letting the commit versions decide was built and reverted ("Try commit versions against a slow clock in a recovery"). A reinserted event was no proof if its
commit version was in the erasure's epoch, and lower by more than a chain's length of 8.

| history, 3 runs each | order versions | that rule |
|---|---|---|
| A refused event, then an acknowledged erasure from a slow clock | The erasure is omitted, and reported. | Right. |
| A refused erasure, a rollback of the log, then acknowledged events | Right. | 0 of 10 events remain. |

In both, the event has the higher order version and the far lower commit version, so no margin separates them. The second needs no wrong clock, and its loss
cannot be repaired. Its test is `test_rollback_hides_no_event_that_followed_a_refused_erasure`, which also [found a bug](refused-erasure-after-a-fork.md).
