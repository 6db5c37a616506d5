# Background work yields CPU time to commits

## Problem

At 48 x 3 on one machine, `index add` delayed writes by 4.3 s, a roll by 0.4 to 1 s, and feed consumers severalfold. The target is a
longest wait of 250 ms, and a worst 10 s p99 within twice the steady one.

## Method

Only four CPUs were free, and the host withheld up to a quarter of them, in waves of seconds. In consecutive runs of one binary the
steady ack p50 ranged from 10 to 110 ms, so alternating runs showed nothing. Instead the old and the new binary (both `-O1`) ran
**at the same time**, each on two CPUs, and swapped the CPUs from run to run: 3 x 3 at half of the standard load, with an independent driver that checks
every answer. No request of the driver failed. **Nothing here was measured at 48 x 3.** Times are in ms.

## The signal

A commit meets the delay of an event loop about ten times, and `Clock::GetSchedulingDelay` already has its mean. At 6 x 3 on four CPUs the timers were late by:

| idle CPU time | mean delay, ms |
|---|---|
| 60% or more | 0.1 to 0.3 |
| 20 to 55%, writes not congested | 0.2 to 0.5 |
| writes congested | 2.4 to 5.5 |

`BackgroundPacer` follows a step of work with a pause of its CPU time, multiplied by (delay / target)^4 - 1, while the node has writes.
It has no state, so it needs no steady value, and one node and 144 settle at nearly the same delay.

| option | outcome |
|---|---|
| `nice` or `SCHED_IDLE` | The threads already had nice 10. That orders them only within a session or cgroup, and after a roll each node has its own. Both runs with seconds of delay had followed an upgrade. |
| A lower floor in `TransferPacer` | Not built. Its steady values come from probes at the floor, which on a shared machine include the other nodes' builds, and one increment on 144 nodes is 14 cores. |
| Pressure stall information, or `/proc/stat` | Not built. The first covers CPUs that the node may not use, and the second shows no quota. |
| The pauses without jitter | In the model of `BackgroundPacerTest`, 144 nodes fell into lockstep within a second: bursts that saturated the machine, for 1.4 cores of work. With a factor of 0.5 to 1.5 the bursts are gone. |

There still is a floor, so that a machine that is always late makes progress. An index gets 1/128 of a core, where it had a quarter.
The feed gets 1/64, and at least five pages a second, which lets a mirror of four shards keep up.

## Index builds

`index add event_id` on 4.7 million events, with each process in its own session. Each row is one pair.

| steady p99: old, new | worst 10 s p99: old, new | longest wait: old, new | seconds to build: old, new |
|---|---|---|---|
| 61, 78 | 152, **79** | 157, **117** | 9.9, 22.9 |
| 79, 91 | 168, **61** | 215, **65** | 9.8, 15.7 |
| 204, 168 | 229, **213** | 284, **226** | 9.1, 25.1 |
| 31, 26; without jitter | 204, **63** | 215, **82** | 10.0, 17.7 |
| 190, 207; without jitter | 290, 281 | 292, 336 | 11.5, 26.3 |
| 327, 239; without jitter | 394, 434 | 440, 453 | 12.2, 23.8 |

In one session, where the priority works, one pair showed no gain (89 and 130). A build takes about twice as long on a busy machine.
Half of its CPU time had been the zeroing of new pages, which is unchanged.

The field indexes of a node now also take turns, one batch at a time, because each batch buffers up to two million postings. Eight builds
raised a node's peak by 82 MiB instead of 488. Merges of runs and the shipment directory do not wait for that turn. With one index, as
above, it has no effect.

## The feed

The gateway paces each page, by an estimate of its CPU time there and on the replicas. A waiting consumer costs nothing while it waits for its turn,
and gets more changes in fewer pages. Pacing at the replicas was rejected on paper: a request would have cost its fan-out before it waited, and a wait
there looks like a stalled replica.

At first a request got a 429 if its turn had not come 3 s after `wait_ms`. An independent model tester found that 1 to 16 of 60 consumers then got no page in 40 s,
because each retry began at the queue's tail. Such a request now reads without a turn, so the feed's floor grows by a page in 3 s for each consumer. The table precedes that change.
One later pair with 100 consumers, on CPUs that other programs had already saturated, showed no gain: a p50 of 106 and 115.

| consumers | steady p50: old, new | p50: old, new | longest wait: old, new | MB read: old, new |
|---|---|---|---|---|
| 200 at the tail, each of one partition | 12, 12 | 53, **21** | 161, 73 | 84, 83 |
| | 13, 13 | 62, **23** | 185, 144 | 84, 81 |
| | 12, 12 | 118, **56** | 333, 437 | 80, 76 |
| 100 at the tail, each of all changes | 15, 14 | 76, **18** | 355, 230 | 1,479, 1,091 |
| | 21, 19 | 80, **27** | 352, 203 | 1,430, 553 |
| | 60, 69 | 50, 42 | 488, 485 | 1,032, 383 |
| 6 from `oldest` | 21, 20 | 37, **23** | 169, 139 | 1,814, 1,152 |
| | 12, 12 | 37, **21** | 161, 119 | 1,893, 1,354 |
| | 38, 38 | 40, 33 | 287, 264 | 1,490, 1,034 |

So the median rises by up to 1.8 times instead of 5, apart from one run in which the host took a quarter of the CPUs. The p99 still reached 1.1 to 3.9 times
the steady one. The consumers' own process shared the two CPUs, and the catch-up ran near the floor of five pages a second. A notification instead of polls was not built: under load every
shard has changes at every poll.

The same tester then found that the floor of 50,000 changes a second let one mirror [fall behind for good](bugs/paced-feed-falls-behind.md). The floor now follows the write rate.

| option | outcome |
|---|---|
| A fixed floor of a quarter of a core | Not built. It is too low for one consumer of 48 shards, and 36 cores on 144 nodes. |
| A pause only while writes exceed a latency | Not built. The goal is relative to a steady latency, which consumers that always run are part of. |
| **Each hash range gets 1.5 times its write rate from each node, for cursors with an open window** | Chosen. Its consumers share that, so partitions together cost as much as one consumer. A node extrapolates the rate from its own replicas. |

## The roll

Earlier runs had two unexplained signs: writes waited while a fifth of the CPU time was idle, and waited less in the second half of a roll. A roll at 6 x 3 repeated both.
The slow commits were slow in every stage, and on every shard.

**The cause is the scheduler's weights.** `local up` starts all processes in one session, and each later command in a new one. With autogroups every session has the same weight,
so one restarted process weighs as much as all that have not been restarted. To separate that from the host's noise, a cluster on four CPUs was stopped a third of the way through a roll, and
the nice value of the new sessions changed every 2 s. The wait is that of an event loop for a CPU, in microseconds for each time slice, from `schedstat`.

| cluster | nice of the new sessions | wait: first session, new ones | ack p50 | p99 |
|---|---|---|---|---|
| 9 x 3, two runs | 0, as before | 2,207, 165; 1,183, 145 | 184; 22 | 804; 1,119 |
| | **9** | 478, 539; 611, 529 | 35; 27 | 322; 594 |
| | -9, the ratio of weights on 32 CPUs | 3,113, 110; 2,016, 87 | 358; 220 | 1,249; 1,560 |
| 8 x 3 | 0; 7; 14 | 393, 57; 185, 140; 123, 228 | 10; 11; 10 | 265; 80; 168 |
| 12 x 3 | 0; 7 | 3,872, 129; 1,534, 322 | 418; 81 | 1,294; 851 |
| 12 x 3, saturated | 0; 7 | 3,536, 273; 3,344, 735 | 1,166; 854 | 19,311; 19,554 |

| option | outcome |
|---|---|
| **Each start sets the nice value of every session by its share of the processes** | Chosen, for 32 processes or more. It needs no privilege, and also serves a cluster that an older release started. A single process gets the weight of one of two threads for each CPU. |
| A resident launcher, whose session all processes inherit | Not built. A running cluster of an older release has none. With `setsid` disabled, two rolls had a longest wait of 1,030 and 409 against 319 and 1,125, which only shows the noise. |
| A session for each process from the start | Not built. It loses the [gain of one session](merge-scheduling.md#one-session), and does not help that roll either. |
| One cgroup | Not built. It needs a privilege or a delegation. |

`upgrade roll` from release 4.0.0, in batches of two: 9 x 3 at a fifth of the load on two CPUs. Both runs of a pair started the same servers, and only the commands differed.

| steady p99: old, new | p50: old, new | worst 10 s p99: old, new | longest wait: old, new |
|---|---|---|---|
| 39, 47 | 1,399, **145** | 23,364, **1,472** | 24,961, **1,573** |
| 181, 178 | 454, **70** | 2,623, **996** | 2,757, **1,233** |
| 45, 76 | 114, **85** | 8,875, **5,415** | 9,015, **5,583** |

One pair with `local upgrade`, whose steady p99 was already 532 and 1,128, showed no gain: a longest wait of 1,652 and 1,983.
Both still saturated their two CPUs, which restart nodes about ten times as fast for each CPU as 48 x 3 does on 32. At 6 x 3, a fixed nice of 9 had a longest wait of
234, 157 and 160 against 197, 501 and 136, so smaller clusters are left alone. Machines with one node each never had this cause.
**Whether 48 x 3 now stays within 250 ms is not measured.**

## Seeding on a shared disk

[The last trace](large-replica.md#the-seed) has etcd's syncs waiting behind the copies. The pacer watched only its own node's syncs and lookups, and a recipient that serves nothing is not paced.
It now watches the commits too.

| option | outcome |
|---|---|
| **While it paces a transfer, the writer says with each part whether its last call to the coordinator was slow** | Chosen. Every donor gets it, whichever machine is slow. It is an optional field. |
| The writer always sends that latency | Built first. Its five bytes changed the run of `OverloadTest`, which then met [an open bug](bugs/light-producer-joins-the-flood.md). |
| Each replica times an insert part from its sync to its listing | Not built. A follower learns of a commit from the next part or heartbeat, so at a low rate that measures the rate. |
| Pacing every recipient by its own syncs | Not built. A seeding node has no steady value, and etcd's disk may be a third machine's. |

In the simulator a seed falls from 768 to 12 KiB/s while the log is slow, and returns to 688. In the model of `TransferPacerTest`, a disk of 50 MiB/s is overloaded for under a fifth of the time.
**The case of 20 GB on a real disk was not run again**, because other work was using the only one. The floor of 16 MiB/s for each donor remains.
