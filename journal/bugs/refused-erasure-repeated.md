# `quarantine restore` and `recover` committed a refused erasure

- **Found:** By an independent model tester.
- **Symptom:** An erasure got a 503, and its part stayed in the writer's quarantine. `quarantine purge` asked for a restore, which deleted all 10 events of the
  shipment, 5 of them acknowledged after the refusal. Any later `recover` did the same without asking.
- **Cause:** A restore took every row for an event, of which a further one does no harm.
- **First fix:** An entry's erasures are repeated only if it may have committed: not if a replica of a confirmed shard has found that it can no longer commit. Had it committed,
  the shard would have its rows. A pending part is still inserted whole. The command reports what it has skipped, and `purge` names the erasure for which it keeps the entry. A first version let `purge` delete it, which simulator seed 654 rejected.
- **Test:** `test_refused_erasure_is_not_repeated_from_the_quarantine`.

## The first fix was incomplete, and caused a bug

- **Found:** By a second independent model tester.
- **Symptom:** The erasure still deleted later events at a restart of all coordinators, if its writer had crashed with the part, and in a `quarantine restore`
  after a split. And `accept-loss` skipped the last copy of an acknowledged erasure, which a power loss had left as a decided entry.
- **Cause:** The rule depended on a mark that many refused parts never get, and took the mark as proof even after a loss.
- **Fix:** The writer [decides](../unproven-erasures.md) on each such erasure. That includes a backup's conditional erasure in an undecided part, which was repeated without its condition.
- **Test:** `test_unproven_erasures.py`, `UnprovenErasureTest`, the mutation `no_erasure_order`, and the simulator's check `late erasure`.
- **Cost:** Optional fields in the write request and its response. An event waits for one more commit if an erasure in flight covers it, and then counts as `erased`.
  An undecided erasure that is not stored waits for a missing part that may have its events.
