# `quarantine restore` and `recover` committed a refused erasure

- **Found:** By an independent model tester.
- **Symptom:** An erasure got a 503, and its part stayed in the writer's quarantine. `quarantine purge` asked for a restore, which deleted all 10 events of the
  shipment, 5 of them acknowledged after the refusal. Any later `recover` did the same without asking.
- **Cause:** A restore took every row for an event, of which a further one does no harm.
- **Fix:** An entry's erasures are repeated only if it may have committed: not if a replica of a confirmed shard has found that it can no longer commit. Had it committed,
  the shard would have its rows. A pending part is still inserted whole. The command reports what it has skipped, and `purge` no longer keeps such an entry, or another cluster's erasures.
- **Test:** `test_refused_erasure_is_not_repeated_from_the_quarantine`.
- **Remains:** A part that no confirmed replica has judged, such as one on a node that was down until after a recovery, is repeated: nothing tells it from an acknowledged erasure.
