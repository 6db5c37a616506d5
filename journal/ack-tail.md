# The acknowledgement's p99 on one machine

## Problem

At 48 x 3 on one 32-core machine, the goal is 0.6 of release 3's ack p99, about 35 ms, on 0.6 of its cores. Whole runs had 44 to 53 ms.
**No change below lowered it without costing cores, so the defaults stay.**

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
- **The difference between these intervals and whole runs**, 38 against 44 to 53 ms, is not traced. Two calm runs of 40 s over all variants had 39 and 41 ms at the client.
