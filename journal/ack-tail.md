# The acknowledgement's p99 on one machine

## Problem

At 48 x 3 on one 32-core machine, the goal is 0.6 of release 3's ack p99, on 0.6 of its cores. **Both are missed, and no change lowered the p99 without
costing cores.** The first round left the defaults alone. The [second](#second-round) staggered the ticks, which takes the p99 from 0.76 to about 0.65 of
release 3's, and the cores from 0.76 to 0.87.

## Where the time goes

The commit "Prototype staggered ticks, a deferred sync and a trace of the commit path" logs each stage with the machine's clock. A batch waits for its tick, and
then for that tick's slowest shard. The table has that shard's time since the tick, in ms, for the median tick.

| stage has ended | quiet machine | on tmpfs, with real-time priority |
|---|---|---|
| the writer has the request | | 1.8 |
| it has checked and encoded the rows | 3.3 | 2.5 |
| two replicas have synced | 9.0 | 3.5 |
| the append has returned (it takes 1.6 on tmpfs) | | 5.6 |
| the relay has every answer | 14.8 | 7.5 |

The slowest 1% of the batches are mostly those that just missed a tick of 20 ms, and then met a tick at about its 90th percentile. No rare event is needed to
explain a p99 of 36 to 38 ms between the gateway's router and its answer. The client adds about 1.5 ms. On tmpfs the same p99 is 30.

## Roofline

The disk has one queue, and is bound by requests, not by bytes. These are the times until the last of N concurrent writes has ended, at the tenth percentile of 40 rounds on a busy machine:

| writes | 1 | 48 | 96 | 144 | 144 of 4 KiB | 144 without a sync |
|---|---|---|---|---|---|---|
| 20 KiB and a sync, ms | 0.4 | 2.5 | 4.2 | 5.7 | 5.5 | 3.3 |

So a tick needs about 1 ms to reach the disks, 5.7 for 144 syncs and 4.5 for the append with its hops. **The floor of the p99 is the tick plus 12.5 ms**, client included, and the
product is about 6 ms above it. A sync also writes the inode's new time, and no portable call avoids that.

## Options

One cluster switched among the variants every 2.4 s, in random order, under the standard load on a quiet machine; six runs. The host withheld 3.4 cores in one run and 0.6 in another, so the
p99 is the median over the six intervals. Every answer was right. Times are the router's, in ms.

| variant | p50 | p99 | cores |
|---|---|---|---|
| **the defaults of `local up`**: a tick of 20 ms, one part and one append in flight | 26.9 | 37.6 | 15.4 |
| two parts in flight | 25.8 | 38.6 | 15.4 |
| two appends in flight, and a cohort waits 8 ms | 25.5 | 38.4 | 14.7 |
| a merge's commit waits for the next append (51 appends a second, not 62) | 26.1 | 40.1 | 14.8 |
| those three together, which the rest build on | 26.2 | 37.3 | 15.4 |
| merges write, sync and delete only between 11 and 18 ms of a tick | 27.0 | 44.4 | 15.5 |
| the writer syncs its own copies every fifth tick | 25.9 | 37.8 | 15.4 |
| the groups tick in two phases | 27.2 | 36.5 | 15.6 |
| in three phases | 26.8 | 34.6 | 16.2 |
| a tick of 15 ms | 24.5 | 34.3 | 16.4 |
| that, with the writer's deferred sync | 24.2 | 34.9 | 16.0 |
| that, in three phases | 22.4 | 31.4 | 16.5 |
| a tick of 12 ms | 24.6 | 39.6 | 17.4 |

The first five rows differ by less than their own intervals do.

- **Every gain costs cores**, 3 to 6 ms for one. Both goals are missed by a similar factor, so no point on that curve is better. `commit_tick_ms = 15` is the simplest way along it.
- **Three phases** shorten the disk's queue, but triple the appends, and every batch then waits most of a tick for one group.
- **A wrong guess: the merges' disk requests make the tail.** Keeping them out of the syncs' part of the tick gained nothing.
- **A wrong guess: a third fewer syncs end a third sooner.** A commit then waits for the slower of two followers, and the slowest quorum came at 8.7 ms instead of 9.0.
- **A wrong guess: an incomplete cohort's append blocks the rest.** A second append in flight changed nothing.

## Not built

- **Votes straight to the relay** save one hop, which is 0.1 to 0.3 ms here.
- **A commit beside the syncs** would hide up to 4.5 ms, but lists a part before it has two holders: see [the commit intent](commit-pipeline.md#a-commit-intent).
- **The coordinator's own 1.5 ms**, for building and applying a record of 48 edits, is the largest stage left that is only computation.

## Second round

### Whole runs

Commit 795adac3, with the trace, ran alternately with release 3 for 120 s under the standard load, on a quiet machine. Times are in ms, and each value is one run.

| | ack p50 | ack p99 | the router's p99 in each 10 s | longest wait | cores | disk writes a second |
|---|---|---|---|---|---|---|
| release 3 | 33, 33, 34 | 52, 51, 55 | | 88, 87, 121 | 18.0, 17.7, 18.1 | 19,700 to 23,100 |
| a common tick of 20 ms | 26, 26, 27 | 39.7, 39.9, 40.7 | 35 to 43 | 133, 127, 60 | 13.7, 13.5, 14.0 | 19,600 to 21,200 |

So **whole runs have no tail that the short intervals lack**, and the merges of the first two minutes add none. The earlier 44 to 53 ms were presumably a busy host.
With the driver, the machine spent 8.5 cores in user mode, 5.8 in system calls, 2.8 in interrupts and 0.2 waiting for the disk; 14.3 were idle.

### Where the time goes in those runs

A batch took **26 ms, and the slowest 1% over 40. The limit is about 13 and 16.** Two synced copies for each shard are 96 syncs, which take this disk 5.4 ms, and a batch
waits up to as long for the round before. An append adds 2.4, the hops about 1, and the upload and parsing 1.8.

The table has the time since the tick at which half, 90% and all of the 48 shards had ended a phase, for the median tick and for the slowest 2%. It is the second of the three runs.

| phase | half | 90% | last | slowest ticks: half, 90%, last | up to the 90%, the shards were |
|---|---|---|---|---|---|
| the batch waits for the tick | 10 before it | | 20 before it | | waiting, to share a commit |
| the relay sends | 0.1 | 0.4 | 0.5 | 0, 0, 1 | sending, 0.4 |
| the writer has the rows | 0.7 | 1.5 | 2.4 | 1, 2, 2 | waiting for a CPU, 1.1 |
| it has checked and encoded them | 1.1 | 2.0 | 2.7 | 1, 2, 3 | computing, 0.5 |
| two replicas have synced | 7.2 | 8.1 | 8.7 | 10, 11, 14 | **on the disk, 6.1**; one sync alone takes 0.6 |
| the relay calls the coordinator | 8.3 | 8.9 | 8.9 | 12, 14, 14 | waiting for their group, 0.8 |
| it has the answer | 12.5 | 12.7 | 12.7 | 20, 21, 21 | waiting for etcd, 2.4, and for the coordinator, 1.4 |
| it has the writer's acknowledgement | 12.9 | 13.3 | 13.9 | 20, 23, 24 | sending and waiting for a CPU, 0.6 |

The long tail is 0.6 ms, so no shard is last by itself: **the shards wait for each other**, in one disk queue. A tick makes about 410 block requests, a data write, an inode write and a flush
for each sync, and the device serves a write in about 20 us. In the slowest ticks both phases that use the disk take longer.

### Each change by itself

The commit "Prototype self-clocked ticks, a deferred sync at one follower and a flush through a clean file" has the variants. One cluster switched among them every 1.5 s, five or
six times each, on a quiet machine and without a compiler profile. Times are the router's. The p99 is given as the median of the intervals, and over all of them, where one stall decides it.

| variant | p50 | p99: median, all | a tick's syncs have ended | the tick: median, p90 | appends a second | cores |
|---|---|---|---|---|---|---|
| a common tick of 20 ms | 26.2 | 41.2, 41.1 | 9.0 | 14.8, 18.7 | 61 | 15.8 |
| 12 ms, delayed until the previous commit's answer | 26.2 | 42.8, 50.6 | 8.9 | 17.4, 22.9 | 86 | 17.5 |
| 20 ms, each of the six groups in a phase of its own | 26.3 | 35.7, 41.0 | 3.0 | 7.3, 10.4 | 300 | 17.1 |
| that with delayed ticks, which the rest build on | 26.6 | 36.1, 37.4 | 3.1 | 7.5, 11.2 | 302 | 17.4 |
| one follower syncs only every 80 ms | 26.4 | 40.7, 40.0 | 3.0 | 7.2, 10.9 | 302 | 16.9 |
| **18 ms** | 24.9 | 34.9, 59.2 | 3.0 | 7.6, 12.2 | 325 | 17.5 |
| 16 ms | 23.4 | 35.8, 36.7 | 3.0 | 7.9, 12.6 | 367 | 18.0 |
| 14 ms | 23.2 | 43.2, 44.1 | 3.4 | 9.3, 17.1 | 382 | 18.4 |
| 20 ms in three phases | 26.6 | 34.8, 36.9 | 4.3 | 9.1, 12.1 | 158 | 16.7 |

An earlier series, in which the host withheld 1.3 cores, allows only medians. With a common tick, the syncs ended at 9.5 ms. They ended at 9.3 with a flush through a clean
file, which avoids the inode write, and at 11.3 with the deferred third sync. With delayed ticks of 12 ms, that deferral took them from 9.1 to 8.6.

- **Chosen: six phases of an 18 ms tick**, whenever a tick is configured. They halve a tick's work, and need no cohort. A common tick of 20 ms is cheaper by 1.7 cores.
- **Three phases** may be the better point, with the same p99 on 0.6 fewer cores. They had the worse tail on the busy host, 84 against 39, and have had no whole run.
- **A wrong guess: cheaper syncs.** Segments were already prewritten and written with `O_DIRECT` and `RWF_DSYNC`. Neither a third fewer syncs nor none of the inode writes showed in the
  latency, and a quorum of two from two has the worse tail. No interface promises the clean file's flush either.
- **A wrong guess: self-clocked ticks halve the wait.** The next tick's work then competes with the acknowledgements, and a tick takes 17 ms instead of 15.
- **Delayed ticks stay for overload.** A relay no longer sends rows for which its writers cannot start a part. They gain nothing at the standard load; the next table has their effect at twice that.
- **Delayed common ticks drift apart**, since they have no common id. The commit "Delay a relay's tick until its writers can start a part" has the coordinator's rules against that,
  which phases made unnecessary.

### Result

Commit "Stagger the relays' ticks on a shared disk" ran alternately with release 3. Its runs took 120, 60 and 60 s, and release 3's 30 s. The host withheld 0.6 cores from its last run.
No request failed, and every answer and count was right.

| | ack p50 | ack p99 | lookup p99 | cores |
|---|---|---|---|---|
| release 3 | 34, 32, 36 | 57, 59, 68 | 5.8, 4.1, 5.7 | 18.2, 17.6, 18.4 |
| staggered | 25, 25, 27 | 37.9, 33.5, 47.4 | 2.3, 2.2, 5.5 | 15.8, 15.1, 16.8 |
| twice the load, one run of 20 s | 114 | 324 | 56 | 20.3 |
| that with eight parts in flight, and so hardly a delayed tick | 352 | 631 | 3,375 | 19.8 |

Against release 3's 52 ms in runs of 120 s, the two quiet runs are 0.73 and 0.64.

### What stands in the way

- **At the standard load, the price of a commit.** The p99 is the tick, plus a tick's 90th percentile of 12 ms, plus 2 at the client. The goal needs a tick of 16 ms with a 90th percentile of 10. But each
  millisecond less costs 0.2 cores, and at 14 ms that percentile is 17. A shard's commit costs about 1.2 ms of CPU time, in a flat profile. The phases raise etcd from 0.4 to 1.2 cores, and the coordinators from 0.3 to 0.55.
- **At twice the load, the CPUs.** With the driver, 25 of the 32 are busy. The median event loop runs 11% of the time and waits 43% for a CPU, and a relay's runs 20% and waits 60%. So no thread is saturated, but each
  of a batch's ten hops queues. I did not find why five CPUs stay idle meanwhile.
- **Not built:** writing segments through pages that were dirtied in advance, which would avoid the inode write portably. The clean file's result bounds its gain.
