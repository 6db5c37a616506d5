# `quarantine restore` and `recover` committed a refused erasure

- **Found:** By an independent model tester.
- **Symptom:** An erasure got a 503, and its part stayed in the writer's quarantine. `quarantine purge` asked for a restore, which deleted all 10 events of the
  shipment, 5 of them acknowledged after the refusal. Any later `recover` did the same without asking.
- **Cause:** A restore took every row for an event, of which a further one does no harm.
- **Fix:** An entry's erasures are repeated only if it may have committed: not if a replica of a confirmed shard has found that it can no longer commit. Had it committed,
  the shard would have its rows. A pending part is still inserted whole. The command reports what it has skipped, and `purge` names the erasure for which it keeps the entry. A first version let `purge` delete it, which simulator seed 654 rejected.
- **Test:** `test_refused_erasure_is_not_repeated_from_the_quarantine`.

## Open

A second independent model tester showed both limits of this rule. Each has an expected failure in `test_known_issues_reinsertion.py`.

- **It is incomplete.** A part that no confirmed replica has judged is still repeated. That needs no command if the writer crashes with the refused part and returns, or has just
  returned, at a restart of all coordinators. An entry from a shard that was split meanwhile is not marked as decided either.
- **It caused a bug.** After a power loss, a committed part can become a decided entry. If every copy of the merged erasure is then lost, `accept-loss` skips that last copy,
  which 4.0.0 salvaged. The rule stays, because the old bug took fewer faults and destroyed events.

Comparing the part's commit version with the head's was rejected: reinsertions raise the head, so a crash among them would drop an acknowledged erasure.
An untried rule should remove both: repeat an unproven erasure unless it covers a stored event with a later order version, which a committed one would have refused.
