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
