# Health checks

## Problem

Trials of release 1 found checks that said yes just before an outage:

| fault | what the check trusted |
|---|---|
| A rack restart with a dead control host | `healthy` and `safe-to-stop` looked only at replicas. |
| A node that advertises a closed port | A heartbeat, which proves one direction of one link. `node replace` also released a good replica in favour of such a node. |
| A node cut off from the cluster | `/readyz` remembered that the node had once caught up. |
| Two processes with one name | The later registration always won, so supervisors made them alternate. |
| The operator page | A new appender reported silence as "up", and the page had its own copy of the rules. |
| `verify` on a transient state | Fixed timeouts of 3 s and 5 s. |

## Where the evidence comes from

These options were weighed, not built:

| option | for | against |
|---|---|---|
| Commit a probe part in each shard | It is the real thing. | It tests only the current writer and its faster follower, not what remains after a stop. It adds manifest entries that release 1 must understand. |
| The appender calls every node | Simple. | It misses the links between replicas, and from nodes to the standbys. |
| Report `PeerGroup`'s reachability | No new message. | A peer that keeps sending is not called, so one direction stays untested. It omits spare nodes and coordinators. |
| **Each node calls the processes that it may need** | One mechanism for addresses, firewalls and one-way partitions. | Six calls a second for each node. |

Evidence is positive, and names the callee's incarnation. With only "failing for 2 s", a node that
restarts on a wrong address would be healthy for those 2 s, which is when a rolling restart asks.
Failures are counted, not timed, so a paused reporter accuses nobody. A release 1 node sends no
report, and its links count as up.

The disk probe syncs a block of an unlinked file. Syncing a new file would commit the file system's
journal each second, and a named file would be new to release 1.

`safe-to-stop` moved from the coordinator to the gateway, and uses only calls that release 1 serves.
A rollback therefore has the full check while the coordinators are old.

## Isolation

"No coordinator answers" alone would make a load balancer drop every node in a coordinator outage,
although reads continue. "And no quorum of the node's own shard" would drop a node that still routes
reads to other shards, and would keep two replicas that are cut off together. The rule is therefore
"and neither most nodes nor any whole shard". A sample of three shards goes first, so that a slow
failover does not make 144 nodes call each other.

With six nodes on one machine at a load average of 150 (32 cores), `/readyz` failed 0.31 to 0.51 s
after the partition in six runs, and a refused write took 0.8 to 2.4 ms. On the same machine, 395
status polls in 35 s of 18 nodes under load showed no problem.

## Duplicate names

Waiting for the old run's heartbeat to expire would add 2 s to each restart. Instead the appender
calls the registered address and compares the registration nonce. A closed port or the new process
answers at once. A release 1 node cannot name its run, so its next heartbeat is the proof; a release
1 coordinator is not protected.

## Wrong guesses

- `verify` after two nodes swapped addresses: the first guess was a slow start, and a test of that
  passed on release 1. The background probes of an unreachable address carried the id of its
  previous owner, which the new one refused, and only a failed call corrected it. Each of the
  command's polls used another gateway, so each met a first failure.
- The first isolation check awaited its calls in turn, as if tasks started eagerly. `/readyz` then
  took 0.72 to 0.91 s to fail with six nodes, and would have grown with the cluster.
- An etcd member's `Status` call needs no disk, so the monitor now commits an empty entry through it.

## Left open

An unreachable node or a failed disk blocks moves and stops, but starts no automatic rebuild.
