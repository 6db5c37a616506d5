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
