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
- **No rule can do more.** Take a set of nodes N and two histories. In the first, every other process loses its
  power. In the second, the network cuts N off at that moment, and the other side revokes a key. N receives the same
  bytes in both, for any length of time, so any rule answers the key alike in both. In the first, the manual promises
  reads if N has all replicas of a shard, and the status and the metrics in any case. So they work in the second.
  A refused connection would tell the histories apart, but a host without power sends none. Only the other side can act:
  `keys revoke` exits with 1 and names N, so a revocation that succeeds is in force everywhere.
- **Tests.** `test_isolated_node_stops_accepting_a_revoked_key`, `NoticesMoreRevocationsThanAnAnswerLists`. `test_key_lease.py`.
