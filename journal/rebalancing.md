# Rebalancing and the operations driver

## Problem

Nodes are added, replaced and lost while the cluster serves. Each change must survive the loss of any
process, must not wait for a dead node forever, and must leave the load even with few bytes copied.
Moves alone cannot do that: 4 shards have 12 replicas, which cannot occupy 18 nodes.

## Load (reasoning, not measured)

A shard's weight is the mean of its share of the hashes, which writes and lookups follow, and its
share of the bytes. A node's load is the sum over its replicas. The bytes are smoothed with 1 GiB for
each shard, because a small shard's size mostly shows how far its parts have been compressed; without
that, an even test cluster could be split for noise.

A node's target is the mean load, unless its rack forbids that: with three racks each holds exactly
one copy of everything, and with more, at most one. A cluster within 10% of its targets gets no
steps. A plan aims at 7%, so that a small drift does not call for another.

## The rebalance planner

A greedy search offers each node outside the tolerance a move, then an exchange of a large replica
for a small one, then a split. The plan is the difference between the first and the last layout, so
no replica is copied twice. A split gives all three racks a piece, which the other two can then move
without a split of their own. A cut is rounded to the coarsest power-of-two boundary within a third
of the tolerance.

Measured on 4,999 random clusters (mean 31 nodes, 1 to 7 uneven racks, shard sizes within 0, 25 or
50% of each other), with one part of the search disabled at a time. "Copied" is relative to the load
that must move to bring every node exactly to its target. The generator is `MakeRandomShape` in the
planner's test; the variants were one-line edits and are not committed.

| variant | splits | copied | worst deviation | clusters above 10% |
|---|---|---|---|---|
| chosen | 17.4 | 1.026 | 10.0% | 0 |
| no exchanges | 18.4 | 1.009 | 9.9% | 0 |
| no transfers through a third node | 17.7 | 1.026 | 50.4% | 84 |
| no second pass at 3.5% | 17.3 | 1.026 | 12.1% | 18 |
| no initial pass of moves alone | 17.6 | 1.027 | 10.0% | 0 |
| a node within the tolerance offers no slack | 17.2 | 1.026 | 10.0% | 0 |
| 3.5% from the start | 26.8 | 1.021 | 9.8% | 0 |

Exchanges trade 2% more copying for 6% fewer splits; they stay because a shard costs memory and
commits for good, and a copy costs once. The slack looks useless here, but not when few nodes join a
large cluster: for 3 new nodes beside 144, the plan copies 0.97 with it and 1.74 without.

| shards, nodes before and after | splits | moves | copied | worst deviation |
|---|---|---|---|---|
| 4, 12 to 18 | 4 | 12 | 0.98 | 3.1% |
| 48, 144 to 147 | 14 | 42 | 0.97 | 5.9% |
| 48, 144 to 180 | 48 | 144 | 0.95 | 6.3% |
| 320, 960 to 1,440 | 320 | 960 | 1.00 | 3.1% |

Wrong guess: that transfers through a third node would always reach the tolerance. They stop at nodes
that are just within it, which is why the second pass exists. Limit: an operation holds 3,500 steps.
Two of 20 large random clusters (32 and 108 shards on about 1,100 nodes) needed more, and ended 42%
and 48% uneven; such a cluster needs a second rebalance.

A drain prefers the node that holds a shard's sibling when loads are close. So after 12 nodes grew to
18 and shrank again, in a local cluster under load, the four shard merges copied nothing and every
load was 1.00.

## The driver

The scheduler is a pure function of the log's state and the nodes' reports. The only progress in the
log is two flags for each step, written in the same record as the replica change that they describe.
A step is checked again when its turn comes; if it has become infeasible, the rest of the operation is
planned again, and the operation fails if there is no plan. That one rule covers lost targets, full
disks and concurrent operations. Refusing every overlap would have been simpler, but six drains that
are submitted together share shards.

Cost on the event loop with 480 shards and 1,440 nodes (best of 30, on a loaded machine): idle, one
pass over the nodes twice a second, 4 us with a stand-in for the heartbeat table; during a rebalance
of 480 steps, 100 us every 50 ms. Planning took up to 200 ms together with the test's checks, so it
runs on a worker.

A leaving replica is unmarked at the first failure among the other three, not when the quorum is
lost: the coordinator needs 2 s to notice a failure, and writes would stall for that long (reasoning).

A model test runs the scheduler against the real state machine, with random operations, cancellations,
outages and permanent losses. It found four faults that the directed tests had missed:

- Seed 26: a rebuild waited for its lost target to be free, while that target's rebuild waited for
  the first node. A waiting rebuild now checks its feasibility too.
- Seed 278: two concurrent moves each kept three racks, and together left two. The rack rule now
  compares with the replicas that exist during the move, and a move starts only if it also suits the
  result of the others.
- Seed 2658: the cancelled moves of two dead nodes waited for each other, and kept both rebuilds from
  starting. Such a rollback now keeps both replicas and ends.
- Seed 7776: a cancellation left four replicas although no node was lost. A drained node had counted
  as lost as soon as it was down; it now gets a minute.

After those changes 20,000 seeds passed; the committed test runs 1,000. With two permanent losses on
one shard, a rollback can still leave a fourth replica, which `replica remove` removes.

## Automatic rebuilds (reasoning, not measured)

The delay counts only downtime that this appender has observed while rebuilds were not suspended. So a
takeover, a mass outage, maintenance mode and a cancellation each start it again, and nothing about
liveness enters the log. A late rebuild costs some time at two replicas; an early one costs terabytes.

A mass outage is at least two nodes and half of one rack, or a tenth of the cluster within 3 to 10
nodes. Only undrained nodes with data count, so that old failures do not add up to one.

If the node returns, no further move starts, and the rebuild is cancelled once the node has caught up.
Cancelling at its first heartbeat would discard a nearly complete copy for a node with an empty disk.
A rebuild does not drain its node, which is spare capacity when it returns.
