# `status` was healthy while a node could not reach another shard

- **Found:** By an independent model tester.
- **Symptom:** The node failed that shard's requests, and nothing named the cause.
- **Cause:** A node reported only its links to the replicas of its own shards.
- **Fix:** It also reports the other nodes that its failure detector has found unreachable for 3 s, and `status` shows
  them as `link_down`. They have a field of their own, because a list of failures alone would make a spare look as if
  it reached nobody. A link that no request has used is not tested.
- **Not changed:** `/readyz` stays 200, as documented. Both ends of a cut link see the same, so the loss of one shard
  could otherwise take every node out of the load balancer.
- **Test:** `test_status_names_a_node_that_cannot_reach_another_shard`.
