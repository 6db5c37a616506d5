# CPU starvation

Two reports said that a starved cluster acknowledged nothing, instead of slowing down: after the loss
of the appender's rack, and with a cluster confined to three busy CPUs. Both reproduced. In the
second, the rate also stayed near zero for 15 s or more after the busy loops had ended.

## Timeouts below the time that a step needs

The simulator gave each starved process 5 ms after each scheduling delay. Four writers ran for 30 s
against two shards. A cell is the acknowledged and the failed writes, summed over three seeds. Each
column includes those to its left.

| case | before | probe timeout | log timeout | writer |
|---|---|---|---|---|
| replicas delayed up to 500 ms | 2 / 319 | 277 / 4 | 277 / 8 | 305 / 8 |
| coordinators up to 400 ms, a rack down | 1 / 396 | 322 / 26 | 339 / 23 | 418 / 23 |
| coordinators up to 800 ms, a rack down | 0 / 420 | 60 / 150 | 62 / 124 | 157 / 51 |
| all processes up to 600 ms | 60 / 20 | 60 / 20 | 52 / 16 | 108 / 0 |
| etcd's latency up to 500 ms, a rack down | 0 / 325 | 0 / 325 | 155 / 12 | 229 / 0 |
| etcd 600 ms, all processes 300 ms, a rack down | 0 / 205 | 0 / 205 | 17 / 85 | 123 / 0 |
| etcd 1 s, a rack down | 0 / 400 | 0 / 400 | 0 / 176 | 53 / 44 |
| etcd 1.5 s, a rack down | 0 / 416 | 0 / 416 | 0 / 183 | 1 / 116 |

1. **The probe timeout.** A suspicion fails the pending calls, so a peer that is always slower than
   175 ms completes none. I had expected processes to blame peers for their own delay. They do not:
   the chain of timers stretches, and equally slow processes made progress. The failure needs a
   process that is faster than its peer. So the evidence is a late reply, not the process's own
   lateness. A paused peer's reply is late too, which is why three in quick succession are needed, and
   why one slow peer does not extend the timeout of the others. On real CPUs, one run each, false
   suspicions fell from 2,262 to 60.
2. **The log timeout** ran from the start of the append in flight, and a request needs that append and
   the next. So from a latency of 300 ms on, requests failed with "cannot reach etcd: no reply yet",
   and that error makes the next coordinator take over. The takeovers were a symptom, and their delays
   are unchanged. The timeouts of a forward and of a node's call had to grow with it.
3. **The writer** failed requests whose part was about to commit. Without a rack its replicas cannot
   agree, so it also asked for a sync before each commit, and gave up on that after 1 s. Its own last
   commit now counts as contact. These changes were measured only together.

etcd's election timeout was a wrong guess: the logs showed at most one more election than the first
and the one at shutdown. It is unchanged.

## Work for clients that have left

With the probe fix alone, real CPUs still acknowledged nothing for 16 s, while most commits took under
a second. A client's timeout cancels its batch. That emptied the gateway's window although the
writers still had the work, and left no late reply to signal congestion, so the gateway admitted more.
And refused bodies returned at 100 MiB/s for each node, which assumed a core for each.

`cpu_starvation.py --duration 14 --load-factor 1.5 --busy-loops 6`, with 24 nodes and the driver on
three CPUs. One run each, at the same time on different CPUs, at a load average near 100 from builds.

| design | events/s | seconds with under 5,000 | retries | failed requests |
|---|---|---|---|---|
| before | 19,000 | 37 of 55 | 66,565 | 695 |
| the timeouts, and a stalled shard's smaller window | 58,000 | 9 of 29 | 24,719 | 0 |
| the timeouts, and retries paced by the accepted bytes | 54,000 | 7 of 32 | 7,087 | 1 |
| **all** | 62,000 | 4 of 28 | 5,524 | 0 |

Other runs, one each, as events/s and failed requests. Only those of the first row had a CPU each and
ran at the same time; the machine's load differed between the others.

| case | before | after |
|---|---|---|
| One shard on one CPU, 3 loops, 156,000 offered | 12,000; 10,554 | 52,000; 126 |
| Secured, 3 loops, the driver on the same three CPUs | 3,500; 1,015, and nothing for 64 s | 34,000; 82 |
| Secured, 8 loops, the driver on a fourth CPU | 40,000; 162 | 36,000; 146 |

On 2 x 3 without busy loops, the longest wait was 292 ms in `node_faults.py` and 228 ms in
`coordinator_faults.py`, with no retry.

## What remains

The secured cluster on three CPUs still acknowledged almost nothing for 22 s, until the driver's
lookups had ended. Each client timeout costs a new handshake, and lookups have no admission control;
these are guesses, and were not measured.

`--duration 22 --load-factor 0.2 --kill-rack`, one run each; events acknowledged in the ten seconds
between the kill and the end of the busy loops:

| busy loops | before | after |
|---|---|---|
| 6 | 0 | 51,000 |
| 9 | 0 | 0 |

With 14 and 20 loops there were none either, and lookups took up to 18 s. With 30, the scheduler
gave a node's event loop 14 ms in 5 s, and kept it runnable for the rest. A batch needs all shards
within the driver's timeout of 2 s, which no server timeout changes. Writes resumed within two seconds
of the end of the loops; before, they took up to four.

The cost (reasoned, apart from the unit tests): a real failure during starvation, or within 3 s after
it, is detected in up to 2 s. So is a fourth pause after three short ones with almost no gap.

## Checks that take all of the CPU time

A secured 1 x 3 with a thirteenth of one CPU, 77 ms a second, acknowledged none of eight batches. etcd, its launchers and the
coordinators used three quarters of that time, for about 50 requests a second, and slower appends made the probes denser.
Single runs on a busy machine:

| experiment | batches acknowledged |
|---|---|
| etcd's heartbeat at 100 ms. I had blamed the heartbeats. | 0 of 8 |
| The standbys and the launchers stopped | 8 of 8 |
| Each check is postponed while its own timer is late | 0 of 8: too many timers are punctual by chance |

Now the clock keeps a mean of its timers' delays. Above 10 ms, the checks that no failover waits for run every 4 s, and a call
to etcd is hedged once instead of eleven times. A coordinator measures at the full rate while another is not starved, so one
slow host is still found.

On an idle machine, three alternating runs; acknowledged batches of eight, and their p50 in seconds:

| | a seventh of a CPU | a thirteenth |
|---|---|---|
| release 3 | 7, 0, 1 | 0, 0, 0 |
| neither change | 8, 8, 8; 1.2 to 1.8 | |
| rare checks | 8, 8, 8; 0.1 to 0.2 | |
| **and fewer hedges** | 8, 8, 8; 0.1 to 0.4 | 8, 8, 8; 1.0 to 4.1 |

The hedges' own gain is not established. At a thirteenth on the busy machine, one run had 2 of 8 with the change, and one had none
without it. So that share is at the limit, and `test_starved_cluster_acknowledges_a_light_load` remains an expected failure.
Under the standard load of two shards, with its lookups and their handshakes, a thirteenth still acknowledges nothing.
Handshakes have no admission control, which is the next thing to try.

The cost: a starved launcher notices failed elections or a forked member, and a starved node a broken link, some seconds later.

## Connections that nobody waits for

Under the standard load, a secured 2 x 3 acknowledged almost nothing even with a third of a CPU. Handshakes were my first guess, but a cluster without TLS did the same
at a sixth. Each lookup timed out after 2 s and reconnected: about 180 connections a second for each node, which had 13 ms of CPU time a second at a
sixth. Accepting, reading and closing them took that, so every later request timed out too.

Batches acknowledged in one run of 20 to 25 s, on a busy machine:

| | a third of a CPU | a sixth | a thirteenth |
|---|---|---|---|
| unchanged | 9; 6 | 0; 0 | 0 |
| etcd and the coordinators on other CPUs | | | 0 |
| a starved node has a listen backlog of 1, and pauses for 50 ms after each accept | 216 | 42 | 0 |
| for 300 ms | 146 | 63 | 0 |

Those two are the commit "Try a fixed pause between the accepts of a starved process". They would also throttle a busy node's clients that use a connection for each request. So
`AcceptPacer` starts only after a starved node has wasted about 60 to 250 connections in a short time, and stops with the starvation or 10 s after the waste.
Meanwhile a health check may get no connection either. Three runs of 25 s, on a machine of their own:

| batches; lookups | a third of a CPU | a sixth |
|---|---|---|
| 795adac3 | 3, 1, 0; 1,621 to 2,579 | 3, 0, 0; 96 to 667 |
| now | 97, 136, 95; 5,898 to 9,538 | 14, 25, 16; 1,590 to 4,703 |

That is about half of the fixed pause's result, presumably because the pacing starts late and ends after each success.

**A thirteenth still acknowledges nothing.** The idle secured cluster uses 330 to 420 ms of CPU time a second, two thirds of it in etcd with its 10 ms
heartbeats, and here it has 77. Starved and idle, it uses all 77: etcd 40, the coordinators 16, the launchers 8 and the three nodes 12. A node's share under load is 5 ms a second, and a
batch needs several on each replica, within the client's timeout of 2 s. A longer heartbeat needs a restart of etcd, and alone it did not help (above).

## A sync before each commit

With a log that answers in about a second, a writer's manifest always looked older than 500 ms. So each commit first waited for a sync, which doubled its latency, and
one seed of `StarvationTest` failed 4 writes where 2 are allowed. A commit now counts as contact for twice its coordinator call's duration, and the seed passes.
