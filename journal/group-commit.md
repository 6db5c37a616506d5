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

The fixed 8 ms with one part in flight stays.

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

## Heartbeats

Every message between replicas carries the sender's state, so a heartbeat now goes only to a peer that
has been silent for 100 ms. By count that removes five of a loaded shard's six heartbeats, about 2% of
all messages. Its gain was not measured by itself.

## Not tried

- A third replica that syncs lazily would remove a third of the syncs, but a slow follower would then
  delay acknowledgements.
- Two commits of one shard in one log record would let a pipeline skip the second wait for an append.
