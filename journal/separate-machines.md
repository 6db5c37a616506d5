# Separate machines

On one machine, every process shares a disk, and a round trip is nearly free. These runs ask whether
throughput grows with the shard count, and whether the fault bounds hold, when each node has its own
machine.

The runs of release 1 come first, and [those of release 2](#release-2) last.

Every answer was right. The best write rate grew almost linearly to 16 shards, and less than
linearly to 48. **The run with faults missed its longest-wait bounds.**

## Hardware and method

| role | machines | vCPUs and memory of each |
|---|---|---|
| storage node | 3 for each shard, one in each of three racks | 2, 8 GiB |
| coordinator and etcd member | 3, one in each rack | 4, 16 GiB |
| load driver | 2, 4 or 12; 5 in the run with faults | 4, 16 GiB |
| recording clients | 1, reachable from both sides of a partition | 2, 8 GiB |

They were virtual machines on shared AMD EPYC hosts, with ext4 on a loop device; a sync of 32 KiB
took 0.7 to 1.0 ms. **The network was tunnelled**: a round trip took 3.2 to 3.6 ms (p99 7 to 8 ms),
and the tunnel ran on each machine's own vCPUs. **The processors varied** between machines and over
time. The median machine lost 2 to 9% of a vCPU to steal time, and the worst ones a whole vCPU.

The build was "Resume commits when a cutover is refused" with the election timeout below. It precedes
"Merge a backlog of insert parts two merges at a time". Each figure is one run.

The driver was an independent open-loop program with the load shape and the lookup checks of
`waybill bench`. It was extended to print each second's histograms, so percentiles are over all
drivers. Times are in milliseconds, from the scheduled send time, and include retries.

The servers were started as in [the manual](../docs/cli.md#separate-machines), which needed no
correction. The same run with this repository's tools is:

```sh
# On each of five drivers, with the nodes that will not fail as ENDPOINTS:
waybill bench --no-discover --endpoint ENDPOINTS --seed N --duration 195 \
  --events-per-second 100000 --lookups-per-second 6000
tests/cluster/check_history.py --endpoint URL --duration 175 --writers 6 --readers 10
# Meanwhile: cut the power and restart, partition and heal, and then
waybill node replace OLD NEW --wait
waybill verify
benchmarks/cluster/plot_latency.py docs/data/separate-machines.csv --title TITLE
```

## The standard load

30 s on a new cluster. Cores count the processes, and not the tunnels.

| shards | events/s | ack p50 | ack p99 | longest wait | lookup p99 | cores |
|---|---|---|---|---|---|---|
| 4 | 41,667 | 32 | 53 | 225 | 10.5 | 2.2 |
| 16 | 166,667 | 48 | 83 | 118 | 12.4 | 6.7 |
| 48 | 500,000 | 70 | 166 | 424 | 20.7 | 17.2 |

The percentiles omit the first and the last second. A write takes at least five round trips in
sequence, and a batch waits for its slowest shard.

## The highest write rate

The offered rate rose in steps of 20 s, beside 625 lookups/s for each shard. A step counts as kept up
if 98% of its rate was acknowledged.

| shards | batch | highest step kept up, events/s | for each shard | ack p99 | next step |
|---|---|---|---|---|---|
| 4 | 1,000 | 633,000 | 158,000 | 213 | not tried; refusals had begun |
| 16 | 1,000 | 1,595,000 | 100,000 | 332 | not tried; refusals had begun |
| 48 | 1,000 | 2,599,000 | 54,000 | 1,040 | not tried; 10 retries for 100 batches |
| 4 | 10,000 | 479,000 | 120,000 | 293 | 537,000 of 640,000 |
| 16 | 10,000 | 2,385,000 | 149,000 | 305 | not tried; refusals had begun |
| 48 | 10,000 | 4,296,000 | 89,000 | 569 | about 4,200,000 of 5,760,000 |

The 16-shard step before the one shown, at 120,000 for each shard, had a p99 of 1,458 ms.

Twenty seconds flatter. At 48 shards, 4,320,000 events/s held for 80 s and then fell to about
3,400,000, with waits of up to 57 s in the drivers' queues. **3,600,000 held for 150 s**, with an ack
p99 of 561 ms, after two starved machines had been replaced and a third left out of the drivers'
endpoints. That run's longest ack and lookup took
3.6 and 3.4 s, while one storage machine had 107% steal time and lost its probes. A node's resident
memory reached 284 MiB. The smaller clusters had no long run.

Taking each size's best step, 4 times the shards gave 3.8 times the rate, and 12 times gave 6.8. With
batches of 1,000 the factors are 2.5 and 4.1. There were three limits:

| limit | evidence |
|---|---|
| One insert merge at a time, at 130,000 to 160,000 events/s for a shard | At 2 and 4 shards the refusals named 64 MiB waiting for a merge, while the merger's threads used a quarter of a core. The writing, fetching, checking and committing of a merge were serial. Two merges now overlap; that was not measured here. |
| Messages, with batches of 1,000 | At 48 shards a message has 21 rows. At the limit, the nodes used 0.23 vCPUs each and their machines 0.94; the difference is outside the process, and a profile at 2 shards put much of it in the tunnel. Batches of 10,000 gave 65% more for the same machine load. |
| The slowest machine | Every batch needs every shard, so the cluster runs at its slowest shard's rate. The first refusals of the long runs named one shard each, and it had a replica with 93% or 81% steal time. |

**A wrong guess** was that the coordinator would saturate. Its process and etcd together used at most
0.6 cores at any rate, about as much at 4 shards as at 48.

Coalescing at the gateway would not reduce the messages: each of 144 gateways gets a batch only every
55 ms. Larger batches or fewer gateways would (the latter was not measured).

**A method that failed.** Closed-loop writers beside the standard load reached only about 120,000 events/s
for a shard. Their event times lagged the clock, so their rows overlapped stored parts, and the
duplicate check treated them as a backfill. The open-loop steps avoid that until they fall behind.

## Faults at 48 x 3

![Latency in each second](../docs/data/separate-machines.svg)

The [data](../docs/data/separate-machines.csv) has one row for each second. The steps above were the
preload, so it consisted of ordinary events: 37 million and 2.05 to 2.10 GB on each replica. The load
was 500,000 events/s and 30,000 lookups/s. The drivers sent nothing to the faulted rack or the
replaced node, and had an attempt timeout of 1 s. The recording clients used every node.

During the preload, two machines with 93% and 48% steal time were replaced. Three others had 72 to
86% during the faults, all in the surviving racks. The power cuts were spread over 2.5 s.

| phase | seconds | ack p99 | worst 10 s p99 | longest wait | bound | lookup p99 |
|---|---|---|---|---|---|---|
| steady | 33 | 114 | 122 | 342 | | 34 |
| 40 nodes of one rack without power | 27 | 373 | 420 | **528** | 500 | 34 |
| they restart | 31 | 672 | 860 | **1,020** | 500 | 29 |
| that rack is partitioned, with etcd's leader | 25 | 309 | 375 | **647** | 500 | 31 |
| the partition heals | 25 | 197 | 221 | 307 | 500 | 36 |
| a node is replaced: 2.1 GiB in 13 s | 15 | 130 | 140 | **252** | 250 | 35 |
| steady | 37 | 177 | 206 | 381 | | 33 |

- No request failed, 30 were retried, and the drivers saw no wrong answer.
- The history of 9,848 writes and 9,001 reads had no violation.
- `waybill verify` passed on all 144 replicas, after reading 285 GiB in 63 s.
- The manifests and a strong count both had 1,895,820,930 rows: the drivers' 1,895,700,000
  acknowledged events, and the 120,930 of the history.

### The misses

| wait | what the logs show |
|---|---|
| 528 | It came 20 s after the power loss, whose own seconds peaked at 406 ms. Shard 18 waited 308 ms for its only remaining peer, which had 85% steal time. |
| 1,020 | The same shard needed 10 attempts and 642 ms to reach that peer. This ended before its third replica had started. Lookups took up to 528 ms in that second. |
| 647 | The partition spread over the machines in about half a second. Writers failed over from 0.5 to 0.3 s before etcd had a new leader, and the election stalled every shard for 220 ms. A batch that met both in turn would wait this long, but no trace confirms that. The longest commit was again shard 18's, at 367 ms. |
| 252 | The moved shard logged no commit above 100 ms. Both steady phases had longer waits. |

Among the 45 shards without one of the three starved machines, the longest logged commit took 152 ms
from the power loss to the partition, and 258 ms during it. With one replica down, a commit needs both
others, so no protocol change can hide a stall of either. That explains the first two misses, but it
does not show that the bounds hold: **a run on dedicated processors is still needed.** Two failovers in
sequence could pass 500 ms on any hardware (reasoned, not measured).

A rehearsal with 340 MiB on each replica, an earlier build and an election timeout of 150 ms had a
longest wait of 887 ms. The drivers' per-second data was lost. The longest commit, 436 ms, followed a
takeover by a machine with 83% steal time. Its history had no violation either. At 2 shards, the same
faults had a longest wait of 264 ms.

Three things were seen and not changed:

- A replica with a slow disk gives up the writer role, but one with a starved processor does not.
- Under the peak load, a new replica once refused a merge because an output "is not stored", 30 s
  after its seeding. The cause was not found; verification later passed.
- After a restart or a partition, healthy replicas logged that their disks were slow, because a late
  fetch counted as sync lag. "Measure a sync's lag from the arrival of the part" has since changed that.

## The election timeout

In the rehearsal, the partition stalled every shard for 350 ms. The member with the longest log asked
for pre-votes while the other still honoured the old leader's lease, which wasted a round of 150 ms.
One more round would pass 500 ms.

So the host of etcd's leader paused its member and its coordinator for 1.5 s, 23 times for each
setting, at 2 shards on separate machines:

| heartbeat, timeout | longest wait of a fault: median | the three highest |
|---|---|---|
| 15 ms, 150 ms | 242 | 512, 671, 675 |
| **10 ms, 100 ms** | 214 | 253, 258, 284 |

The settings ran once each, one after the other. The members logged 49 and 47 new leaders. With 100 ms,
the 4-, 16- and 48-shard clusters had no election without a fault, even past saturation. A machine that
stalls the leader for over 100 ms will have more; an oversubscribed single machine was not measured.

## Release 2

[Performance](../docs/performance.md#separate-machines) has the figures. Every run formed a new cluster of
48 x 3 with default settings, and preloaded a million events. No request failed, and no answer was wrong.

**Steady load.** The goal of half the median and 0.4 of the p99 is missed: the means of three runs give
0.78 and 0.80, and release 1 won the first pair. [The commit pipeline](commit-pipeline.md) has the
bottleneck.

- The mean append took 5.8 to 12.1 ms with release 1, and 8.9 to 11.1 with release 2. The control hosts
  changed more between runs than the releases differ.
- The waits of 705 and 668 ms coincide with one and the same writer, which measured its own round trips or
  event loop at 25 to 30 ms and gave up its role. Its total steal time was below the median, so the cause
  is not established.
- An earlier pair gave medians of 66 and 49, and p99s of 207 and 157. One driver was short of CPU time and
  set both p99s; the others had 115 to 156, and 74 to 86. I replaced that machine.

**Slow machines.** All eight were named, and no other in that run; two runs with failures had one and
three further verdicts, at 10 to 14 ms. The verdict took 0.4 to 1.1 s, but 3.1 s for packet loss, which
therefore missed the goal. On an earlier build, a delay of 60 to 100 ms at the appender cost 541 ms. A
seventh of a CPU was not run on these machines.

**Failures.** The rack with the appender cost 498 ms, which leaves no margin. On an earlier build, a rack
without the appender cost 446.

**The first rolling upgrade stalled twice for 1.5 s.** A restarted etcd member
[never started](host-names.md), and my script went on to the next member without `safe-to-stop`. The second
run had the fix, and asked `safe-to-stop`. Its longest wait, 261 ms, came while nodes of release 1 stopped
in the second rack; I did not separate their stop from the new binary's start. The median stayed at 71 until
finalize, and then fell to 47.
