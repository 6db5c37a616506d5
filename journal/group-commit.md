# The group interval, and parts in flight

## Problem

At 48 x 3 a shard gets 500 write requests a second, and a batch waits for the slowest of 48 commits.
A longer interval between commits saves syncs and messages, but every request may wait for it.

## Where a slow commit spends its time

Nodes log the stages of a commit whose oldest request took longer than `slow_commit_ms`. With a
threshold of 30 ms and the 8 ms interval, the means of three runs were, in ms:

| total | duplicate check | queue | encoding | two syncs | coordinator |
|---|---|---|---|---|---|
| 32 to 33 | 0.0 | 14 to 15 | 0.1 | 5 to 7 | 10 to 13 |

The queue time is the commit before. So a slow acknowledgement is two commits in a row, and the
coordinator is two thirds of each: appends start 5 ms apart, and a commit can wait for one and then
needs its own.

## Options

The commit "Prototype an adaptive group interval and a commit pipeline" has both alternatives. The
adaptive interval is a multiple of the smoothed commit duration, from 4 to 25 ms. The pipeline
replicates a part while the one before it commits; it had no failure handling.

Each run was a new cluster on an otherwise idle 32-core virtual machine: 7 s of warm-up, then 14 s of
the standard load from an independent driver. The variants ran in turn, three times, in two series.
The host was busy during the first round of each series. No run had a failure or a wrong answer.

| series | variant | ack p50, ms | ack p99, ms | cores |
|---|---|---|---|---|
| 1 | fixed 8 ms | 33, 26, 26 | 56, 38, 40 | 16.5, 16.3, 16.6 |
| 1 | fixed 14 ms | 31, 25, 27 | 58, 36, 45 | 16.4, 15.7, 16.9 |
| 1 | fixed 20 ms | 32, 31, 29 | 45, 42, 37 | 16.0, 15.5, 14.3 |
| 1 | adaptive, 1.5 times | 26, 25, 22 | 41, 40, 31 | 16.4, 16.6, 15.8 |
| 2 | fixed 14 ms, pipelined | 36, 27, 25 | 77, 39, 43 | 17.0, 16.8, 15.7 |
| 2 | fixed 14 ms | 31, 26, 25 | 56, 38, 40 | 16.9, 16.5, 15.9 |
| 2 | adaptive, 1.5 times | 29, 24, 23 | 112, 97, 38 | 16.7, 16.3, 16.1 |
| 2 | adaptive, 2 times | 41, 42, 25 | 709, 614, 33 | 16.1, 13.9, 15.3 |
| 2 | adaptive, 2 times, appends 3 ms apart | 27, 22, 26 | 40, 31, 43 | 16.8, 16.2, 16.6 |

## Choice

The fixed 8 ms with one part in flight stays, except where [shared ticks](#shared-ticks) apply.

- **The pipeline gained nothing.** It overlaps only the syncs, and the commits still pass the
  coordinator one after the other. It was not tried with a shorter interval.
- **With one part in flight, the fixed interval already adapts.** A commit takes about 14 ms under
  this load, so 8 and 14 ms behave alike, and the shorter one serves a lone client better.
- **The adaptive interval** had a median about 2 ms lower, and I would have adopted it after the first
  series. In the second, four of its nine runs had stalls. I did not find their cause. They fell in
  the third and fourth cluster of a round, so the host's disk may be to blame instead of the interval.
- **20 ms** saves about one core, and costs 4 ms of median latency.

I expected the interval to be the main lever for CPU. It is not: most messages are the write fan-out
and the lookups, which do not depend on it.

## Shared ticks

Runs of 120 s were worse than the short ones above: a p99 of 56 to 59 ms. The disk took 30,000 writes
a second without a pause, so each of etcd's syncs queued behind the nodes' syncs. The replies of one
append release half of the shards together, so one half was always syncing while the other committed.

**A wrong guess** was that etcd and the appender wait for a processor. In one run, their threads got
nice -10, a 100 us slice, both, or `SCHED_FIFO`, for 17 s each and twice round. None helped; the median
one-second p99 of the two rounds was 47 and 49 ms without a change, and 137 and 99 with `SCHED_FIFO`.

The commit "Prototype aligned commit ticks, two cohorts and a deferred third sync" switches variants
every 4 s within one run, so that all of them meet the same drift of the host. The table has the
median of 9 or 12 one-second p99 values, and the cores of the whole machine, with the driver.

| run | variant | ack p99, ms | lookup p99, ms | cores |
|---|---|---|---|---|
| 1 | 8 ms after the shard's own last start | 64 | 12.4 | 20.7 |
| 1 | 20 ms after it | 68 | 11.3 | 20.7 |
| 1 | **all shards on one tick of 20 ms** | 52 | 5.2 | 18.3 |
| 1 | that, with appends 2 ms apart instead of 5 | 58 | 7.0 | 18.7 |
| 1 | ticks of 16 ms; of 25 ms (appends 3 ms apart) | 62; 59 | 7.7; 7.0 | 19.9; 19.5 |
| 2 | **ticks of 20 ms** | 50 | 3.5 | 16.9 |
| 2 | two cohorts, half a tick apart | 48 | 5.2 | 18.0 |
| 2 | the writer's own sync 13 ms later; 73 ms later, in batches | 56; 55 | 6.9; 5.7 | 18.4; 18.2 |
| 2 | appends 7 ms apart | 58 | 7.8 | 18.7 |

So the gain comes from the alignment, and not from the longer interval. The disk made 1,000 flushes a
second instead of 2,500, and I attribute the saved cores to gateways that wake once for many replies.
A deferred third sync removes a third of the burst, but the quorum is then the slower of two replicas
instead of the second of three.

Ticks apply from 32 shards on, and only while a shard's mean sync takes over 2 ms. A small cluster
commits in 4 ms, and a tick would double its latency. The commit duration was rejected as the signal
(reasoned): aligned commits wait for the append interval, so a cluster would never leave the mode.
The threshold of 32 lies between the two sizes that were measured. [The commit pipeline](commit-pipeline.md)
later replaced this rule with a setting.

With the independent driver, for 120 s, alternately with the commit tagged `baseline`:

| | ack p50, ms | ack p99 | longest wait | lookup p99 | cores |
|---|---|---|---|---|---|
| `baseline` | 122, 39, 41 | 4,227, 831, 971 | 4,729, 1,585, 1,353 | 733, 36, 48 | 20.3, 19.5, 19.4 |
| with ticks | 34, 31, 31 | 62, 51, 54 | 111, 114, 129 | 5.2, 2.7, 2.7 | 15.3, 14.3, 14.4 |

The host was busy during the first round.

**The goal of 40 ms is still missed.** The oldest request of a median commit spends 18 ms waiting for
the tick, 7.8 ms in the syncs and 8.5 ms at the coordinator. The syncs are 290 requests to one queue.
Half of them only store a modification time, because this file system has no journal
([disk traffic](disk-traffic.md)). One-second p99 values are 40 to 45 ms without a tier merge, and 50 to
80 while many shards run one. A shorter tick needs a commit of under 16 ms.

## Heartbeats

Every message between replicas carries the sender's state, so a heartbeat now goes only to a peer that
has been silent for 100 ms. By count that removes five of a loaded shard's six heartbeats, about 2% of
all messages. Its gain was not measured by itself.

## Not tried

- Two commits of one shard in one log record would let a pipeline skip the second wait for an append.
