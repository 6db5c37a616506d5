# Where the time goes on separate machines

## Questions

One machine has no network, one disk, and no independent stalls, so it cannot answer these:

1. At 48 x 3 on 144 machines, which phase of a write and of a lookup takes the time, and why is a batch's last shard last?
2. What is the least time that this network and these processors allow?
3. Was the earlier loss against release 3 due to the fault in the relays' bypass?

## Method

48 x 3 ran the standard load on 144 virtual machines with 2 shared vCPUs, the least disturbed of 170 some minutes earlier. Three control hosts had
8 vCPUs, and six drivers 4. The network was tunnelled through a process on each machine. **The hosts withheld 39 to 48 cores**: 2% of a core from the
quietest tenth of the machines, 17% from the median one, and over 80% from the worst tenth. A machine's share changed within a minute.

Each run is a new cluster, with 15 s after a warm-up of 5 s. Every answer was checked, and every count was exact. The commit "Prototype a sampled
trace of writes and lookups across machines" records one batch in 8 and one lookup in 32 in each process, with the kernel's receive time. The
clocks' offsets come from the least delay in each direction, so a one-way time may be off by 0.5 ms. The build is 795adac3, without the
compiler's profile. Times are in ms.

## The limit

An echo server on the same machines gave a round trip of 1.8 between two quiet ones, and 3.7 until half of 48 had answered 5 KB. A sync took 0.8.

| | how it is counted | limit | measured p50 / p99 | release 3 |
|---|---|---|---|---|
| write | Five round trips (client, writer, follower, appender, etcd) of 2; two syncs of 0.8; 2 for the upload, 1 for the parse, 2 for 48 sends | **17** | 111 / 364 | 104 / 316 |
| with these hosts' stalls | One round trip and the sends become one echo from 48 fixed machines beside the load: 26 to 35 / 101 to 126 | 39 to 48 / 114 to 139 | | |
| lookup | Two round trips, and 0.1 for the read | **4.1** | 9.0 / 118 | 6.6 / 91 |

Two other runs had 92 / 381 and 68 / 372 for a write, and 7.2 / 86 and 5.7 / 58 for a lookup.

## A write, before any change

Time counts from the request's first byte at the gateway. The first three columns say when half, 90% and the last of a batch's 48 shards had finished
the phase, for the median batch. The others are mean durations. 1,014 batches.

| phase | half | 90% | last | last, slowest 1% of batches | duration: first 90% of shards | the last shard | it is |
|---|---|---|---|---|---|---|---|
| upload | 6.1 | 6.1 | 6.1 | 102 | 12.8 | 12.8 | sending |
| parse | 7.1 | 7.1 | 7.1 | 104 | 1.2 | 1.2 | computing |
| to the writer's socket | 10.5 | 12.8 | 25.0 | 159 | 3.6 | 16.5 | sending |
| in that socket | 10.7 | 14.0 | 31.1 | 163 | 0.2 | 5.2 | waiting for a processor |
| until the next group | 16.0 | 21.2 | 40.3 | 170 | 4.8 | 9.2 | waiting for a timer |
| encoding | 16.2 | 21.4 | 40.8 | 173 | 0.2 | 0.7 | computing |
| two replicas sync | 20.3 | 29.6 | 62.7 | 195 | 4.0 | 24.8 | 0.9 of disk, and sending |
| to the appender | 22.8 | 32.8 | 68.3 | 211 | 2.4 | 6.5 | sending |
| until the next append | 25.9 | 36.1 | 71.4 | 212 | 3.2 | 3.1 | waiting for a timer or an append |
| append | 32.4 | 42.3 | 78.6 | 225 | 6.9 | 7.2 | etcd: a round trip and a sync |
| back to the writer | 35.2 | 47.4 | 92.1 | 240 | 3.1 | 15.6 | sending |
| answer at the gateway | 38.7 | 50.7 | **99.3** | 262 | 3.6 | 7.8 | sending |

**The long tail, from 90% to the last shard, is half of a write.** Up to the 90%, a write spends 3% computing, 2% on a replica's disk, 15% in etcd, 18% waiting for
the two intervals and for processors, and 62% in transit, which includes the stalls of the machines at both ends. The client adds 11, mostly
its own stalls.

| a machine's time, in cores | Waybill | tunnel | other kernel work | withheld by the host | idle | event loop: running; runnable but waiting | disk busy |
|---|---|---|---|---|---|---|---|
| writer, of 2 | 0.18 | 0.19 | 0.26 | 0.31 | 1.06 | 0.17; 0.10 | 13% |
| follower, of 2 | 0.14 | 0.15 | 0.20 | 0.29 | 1.22 | 0.12; 0.06 | 12% |
| appender's host, of 8 | 0.77 with etcd | 0.44 | 0.92 | 0.96 | 4.9 | 0.32; 0.05 | 32% |

### Why the last were last

**They were slower machines.** No machine was busy, and the shards have equal work. Four writers were last in 84% of the batches. Their hosts withheld
0.88 to 1.17 cores, against 0.22 for the median writer. The last shard's largest excess was in the sync for 43% of the batches, and otherwise in a message to its writer. The
[verdict on slow machines](slow-machines.md) left them their roles: their timers were 1 to 5 ms late on average, far below its margin of 12, but a
commit wakes such a machine about ten times. In another run the appender stayed on a host that lost 3.4 cores, and an append took 23, while a standby's host lost 0.3.

## A lookup

From the request's arrival at the gateway; 11,937 lookups that went to another node. A lookup has one shard, so the columns are percentiles of each phase.

| phase | p50 | p90 | p99 | mean | mean of the slowest 1% |
|---|---|---|---|---|---|
| in the gateway's socket, and parsing | 0.10 | 0.8 | 6.9 | 0.49 | 13.6 |
| to the replica | 1.01 | 3.3 | 12.5 | 1.77 | 21.9 |
| in its socket | 0.07 | 0.5 | 2.6 | 0.23 | 0.6 |
| until it is fresh enough | 0 | 0 | 0.04 | 0.01 | 0 |
| read | 0.07 | 0.14 | 0.5 | 0.09 | 0.1 |
| back | 1.03 | 3.5 | 14.2 | 1.87 | 24.5 |
| in the gateway's socket | 0.09 | 0.7 | 5.7 | 0.44 | 12.6 |
| all | 2.7 | | 35 | 4.9 | 73 |

A lookup computes for 2% of that time, is in transit for 74%, and waits for a processor for 24%. It used no disk. 14% were also sent to a second replica, so
slow replicas hardly count: **the slowest lookups are those of stalled gateways**, and only a client can avoid those.

## What did not matter

One cluster switched among the variants every 3 s, three times each. The intervals of one variant differ by up to 40.

| variant | ack p50 | p90 |
|---|---|---|
| defaults: a group every 9.6 | 96 | 196 |
| a group every 4.8 | 126 | 227 |
| a group every 15 | 93 | 184 |
| four appends in flight, 2 apart | 99 | 185 |
| all writers start their groups at the same times | 86 | 176 |

- **The bypass works.** No batch passed a relay. Forced through the relays, a run had 161 / 405, with the slow appender above.
- **A wrong guess: the lookups' messages slow the writes.** Without lookups, a run had 95 / 270.
- **A wrong guess: tokens load the appender.** Only 0.5% of the lookups waited for a coordinator, with 165 calls a second.

## After the change

The questions, with [roles on the least disturbed machines](role-placement.md): how does 48 x 3 compare with release 3? What do a slow machine and a failed relay cost on a
real network? Does peak season hold? And do 30 minutes with large merges, whose 68 GB fit on no single machine here, end with an exact count?

The build is 8f1b084d, without the compiler's profile. These 144 machines were not selected, and there were twelve drivers. **Their hosts were quieter, and withheld 12 to 23 cores, so the two
tables do not show the change's gain**; the comparison with release 3 does. No role moves in a cluster's first 30 s, so each run is 28 s after a warm-up of 34.

| alternating runs | ack p50 | p90 | p99 | lookup p50 | p99 | cores | withheld |
|---|---|---|---|---|---|---|---|
| release 3 | 45, 55, 46, 50 | 84, 126, 88, 118 | 254, 244, 172, 256 | 4.2 to 4.4 | 35, 77, 24, 90 | 22.2 to 23.4 | 12, 22, 13, 23 |
| new | 44, 52, 48, 43 | 76, 121, 91, 63 | 171, 434, 286, 172 | 4.3 to 4.6 | 40, 119, 56, 30 | 23.5 to 24.5 | 14, 19, 21, 16 |

The first pair ran ten minutes before the others. The 434 is that of one stalled driver; the median driver had 183. Every answer and count was right.
**The goal of half of release 3's p50 and p99 is missed: the two are equal within the noise.** The earlier loss is gone.

The traced run had 40 / 251 for a write, which is 2.4 times the limit of 17, and 4.4 / 51 for a lookup, against 4.1. Beside that load, an echo from 48 machines took 10 to 29 / 65 to 172.

| phase; 1,194 batches | half | 90% | last | last, slowest 1% of batches | duration: first 90% of shards | the last shard |
|---|---|---|---|---|---|---|
| upload | 1.4 | 1.4 | 1.4 | 29 | 2.8 | 2.8 |
| parse | 2.8 | 2.8 | 2.8 | 30 | 1.4 | 1.4 |
| to the writer, and in its socket | 5.0 | 6.0 | 8.2 | 93 | 1.7 | 7.6 |
| until the next group | 10.0 | 13.8 | 16.1 | 100 | 4.5 | 7.5 |
| encoding | 10.2 | 13.9 | 16.3 | 101 | 0.2 | 0.3 |
| two replicas sync | 13.2 | 17.2 | 21.5 | 147 | 3.0 | 8.8 |
| to the appender | 14.8 | 18.7 | 23.3 | 170 | 1.5 | 2.9 |
| until the next append | 16.9 | 20.7 | 25.7 | 172 | 2.1 | 2.6 |
| append | 22.0 | 25.6 | 30.7 | 179 | 5.0 | 5.0 |
| back to the writer | 23.6 | 27.5 | 33.9 | 221 | 1.8 | 5.5 |
| answer at the gateway | 25.9 | 29.7 | **36.3** | 264 | 3.4 | 4.9 |

The long tail is now a fifth of a write. Up to the 90%, 6% is computing, 3% a replica's disk, 18% etcd, 25% waiting for the two intervals, and 47% transit. **The hosts withheld
0.03 cores from the mean writer and 0.15 from the mean follower**; before the change, 0.31 and 0.29. The last shard's largest excess was the wait for its group in 30% of the
batches, and the sync in 24%. Two writers were still last in 30%.

### What stands in the way

- **The p99: a stall of any of 48 writers.** A bare echo from 48 machines has a p99 of 65 to 172, and half of release 3's is about 125. A move takes seconds, so it helps
  against a disturbed host and not against one stall. Only [writes without a writer](any-two-replicas.md) avoid those, and no design avoids a stalled gateway.
- **The median: five round trips in series, and 10 ms of intervals.** Half of release 3's is 24, which is 1.4 times the limit. Shorter waits gave nothing, probably because more commits lengthen the other
  phases. One cluster switched every 6 s; these are the median driver's medians:

| variant | ack p50 in each interval |
|---|---|
| defaults | 38, 48, 43, 50 |
| all writers start their groups at the same times | 42, 44, 43, 45 |
| a group every 6 | 47, 37, 47, 48 |
| both | 44, 50, 36, 48, 36 |
| the same times, and three appends in flight, 2 apart | 43, 41, 48, 43 |

## One slow or failed machine

24 x 3 on the 72 quietest machines, under the standard load; one run of each fault, of 5 or 8 s. The drivers did not use the affected shards' nodes as gateways. Relays need a
tick of 10 at this rate, and their counters confirm that each target was one. No request failed, and every count was exact. Intervals without a fault had a p99 of 70 to 247 and waits of up to 359, so
these machines cannot show a p99 of 1.5 times the steady one. The bound of the longest wait is 500.

| longest wait; p99 from 3 s on | killed | paused | cut off | a delay of 50 | 3% loss | 20 Mbit/s | 100 IOPS | a seventh of the time |
|---|---|---|---|---|---|---|---|---|
| relay | 182; 76 | 235; 150 | 304; 90 | 288; 137 | 170; 75 | 221 and 437; 103 | | |
| writer | | | | 425; 142 | | **1,205**; 187 | 226; 115 | 291; 122 |

- **The writer at 20 Mbit/s misses the bound.** Its queue filled before any verdict, and another replica took over after 0.9 s. Fifteen batches took over 500, some of them sent after
  the takeover. Each gateway learns the new writer only from an answer, so I attribute those to a first attempt over the full link.
- The target of the loss had given up its writer role ten seconds earlier; as a follower it cost 314.
- Two runs with a tick of 5 were meant to test relays, but bypassed them. They had one wait of 506, between two faults.

## More load

Steps of 12 s, with the lookups scaled too. Every count was exact, and no request failed. The median driver's figures:

| times the standard load | ack p50 / p99 | lookup p99 | |
|---|---|---|---|
| 2 | 130 / 366 | 54 | Relays carry it, and triple the median. |
| 3 | 289 / 1,321 | 164 | 3,278 retries |
| 4 | 1,655 / 9,157 | 524 | Not sustained: 1.6 million events/s of 2 |

**The processors of the busiest and most disturbed machines are the limit.** At three times the load, the busiest event loops ran for 0.35 cores and waited 0.4 for a processor, beside a tunnel of 0.43 and 0.3 withheld.
The tunnels took 45 cores in all, and the nodes 37. The appender's loop stayed at a third of a core. One or two drivers were starved too.

### Peak season

Twice the standard load and a backlog as large for 36 s, while the rack with the appender was down for 12. One run; 2.2 million lookups were checked, and the count of 82,296,000 was exact. No request failed.

| | goal | measured |
|---|---|---|
| the backlog's share of its rate | 0.95 | **0.82** |
| live ack p99 | 264, twice the standard load's | **13,700**; 716 before the failure |
| lookup p99 | 25 | **268** |
| longest wait | 500 | **19,700** |

**Every goal is missed.** The load is already at these machines' limit. Without a rack, each commit needs both remaining replicas: three shards with a starved one took 200 for a sync and 260 to 380 for a commit.
The gateways' [write limits](admission.md) then fell, and the cluster took 0.1 to 1.9 million events/s of 2, with 82,000 retries of live requests. It caught up 12 s after the rack's return.

An earlier build, on noisier hosts, had a p99 of 7,900; I took its count before the backlog had ended, so that was not checked. **A wrong guess: the write limit is the cause.** With a fixed one of 32 MiB, that build had a p99 of 19,600,
and 136 batches timed out.

## Thirty minutes

Commit 29b2cd3c, without the compiler's profile, ran 48 x 3 under the standard load for 1,800 s, once. To borrow fewer machines, 24 with 4 shared vCPUs ran six nodes each. The hosts withheld 12 cores.
**The count was exactly the 900,000,000 acknowledged events.** No request failed, 30,206 were retried, and none of 54 million lookups was wrong. Merges had made files of up to 128 MB.

| ack p50 | p99 | worst 10 s p99 | longest wait | lookup p50 / p99 | cores |
|---|---|---|---|---|---|
| 55 | 283 | 2,055 | 2,301 | 6.3 / 159 | 19.7, and 11 for the tunnels |

The latency did not grow with the data: the six intervals of five minutes had medians of 63, 52, 59, 54, 50 and 59. The cores rose from 18.7 to about 20. In each of the six worst
intervals of 10 s, a host withheld at least 3 of one machine's 4 cores. The drivers' logged errors were mostly those of such gateways, and an attempt times out after 2 s. The median interval had a p99 of 206.
