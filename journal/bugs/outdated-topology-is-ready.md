# A node with an outdated topology stayed ready

- **Found:** By an independent model tester.
- **Symptom:** A node that reached the other nodes but no coordinator refused every request for a shard
  after its split, while `/readyz` kept the load balancer sending to it.
- **Cause:** Only a coordinator supplies a topology, and the node did not count as isolated.
- **Fix:** Without a coordinator, it asks the nodes of one shard every 100 ms for their replicas. If one
  has a newer shard, or none that answers has this one, `/readyz` fails until a coordinator answers. It
  still serves the shards that it can route. Adopting a peer's topology was rejected: a topology also
  carries keys, formats and the cutoff, and no peer can vouch for its history.
- **Cost:** 30 calls a second from a node without a coordinator. A shard whose old nodes have all
  stopped looks like one that is down.
- **Test:** `test_node_without_coordinators_is_not_ready_once_it_misroutes`.
