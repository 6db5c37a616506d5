# An isolated node accepted a revoked key without a time limit

Found by an independent model tester, by reading.

- **Symptom.** A node that reached no other process served `stale` reads to a revoked key. One that reached
  only other nodes learned just the last 1,024 revocations.
- **Cause.** A lease on the keys had been rejected, because reads must continue without a coordinator.
- **Fix.** The lease applies only to an isolated node, which serves no `bounded` read anyway: 10 s after its
  last answer from a coordinator, it answers every key with a 503. So does a node whose own last revocation
  is missing from a full relayed list.
- **Cost.** With keys, an isolated node loses its `stale` reads and its administrative routes, also if it is
  the last one that runs.
- **What remains, and why.** The status and the metrics must work without a coordinator, so they still accept
  the stored keys. All replicas of a shard that are cut off together see exactly what they see when every other
  process is down, in which case their reads must continue.
- **Tests.** `test_isolated_node_stops_accepting_a_revoked_key`, `NoticesMoreRevocationsThanAnAnswerLists`.
