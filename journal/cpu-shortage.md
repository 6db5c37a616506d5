# Live writes when CPU time is short

## Problem

At 48 x 3 under the standard load on 14 CPUs, release 4 kept two thirds of the write rate, and a batch waited up to 30 s. Writes alone need 6 to 9 of those CPUs.

Unless a figure says "quiet machine", it is from 14 CPUs of a machine whose other 18 ran compilers, and whose host withheld up to 7 of the 14. **The withheld cores decide more than most
variants do**, so each figure names them. Runs took 10 s, and every answer and count was checked. The commits "Prototype switches for overload under a shortage of CPU time" and the two after it have each variant.

## Where the time went

One run of 15 s, with 2.6 cores withheld. The limit is the 30 ms that the same CPUs take without lookups (p99 73).

| a batch | ms | it is |
|---|---|---|
| from its intended send: median; longest | 15,400; 27,000 | waiting in the client, behind its 512 requests in flight |
| a refused attempt; 1.7 for each saved batch | 1,000 | waiting for a 429 that is delayed, because the client ignores the advice |
| an admitted one, mean | 690 | |
| in a commit: behind the previous one; syncs; the coordinator; check and encoding | 102; 25; 119; 6 | waiting for a CPU, apart from about 10 |
| the rest: the gateway, its relay, and the slowest of 48 shards | 440 | waiting for a CPU |

| the 14 CPUs | cores |
|---|---|
| the 144 event loops: running; runnable, and waiting | 6.6; **107** |
| their other threads; coordinators and etcd; the driver | 0.7; 0.6; 1.3 |
| idle, although threads waited on other CPUs; withheld | 2.5; 2.6 |

The cluster answered 17,000 lookups a second, and saved 145,000 events. When the lookups ended, it saved 1.2 million.

**The last were last by lottery, and because of a relay.** With 107 runnable threads, each gets about a tenth of a core. A relay or the appender needs more, so its socket queues
grew without a bound. Four feedback loops made it worse:

1. **Probes.** A call that takes 50 ms starts probes: 9,800 a second, and 1,500 checks of relays, beside 3,000 relayed writes.
2. **False verdicts.** A relay that missed a check's 100 ms, or a probe's 125, was left by every gateway, whose batches were then written twice and directly.
3. **The write limit.** One batch above 750 ms took a gateway's limit to the bytes in flight, which at 3.5 batches a second is one batch. Each refusal then held one of the client's requests for 1 s.
4. **Trial lookups.** Every replica looked slow at times, and got a copy of a lookup: 1.6 calls for each lookup, instead of 1.05.

Both guesses were right: lookups took the CPU time, and the limit shrank to one batch. A fixed limit alone gave 410,000 events/s and a longest wait of 3.3 s (1.1 withheld).

## Design

- **The signal is the event loop's wait on the run queue for each time slice**, from `/proc/thread-self/schedstat`. It is 0.05 ms on a machine of its own, 0.15 with writes alone here, and 2.5 in the collapse.
  A timer's delay, which I tried first, is 1 to 5 ms on disturbed virtual machines too.
- **Backfills pause first, then lookups** (`LiveWritePriority`). The pause grows with the age of the gateway's oldest live batch in flight, so it starts before any has ended.
- **A batch's age comes from its first events.** A retry goes to another gateway on a new connection, so nothing else tells its age without a change of clients. The same sample tells a backlog from a live
  producer with the same address and headers. Each doubling of the age is a flow of the fair queue. A strict order by age was not built: a lagging flood would starve a current producer on its address.
- **Contended CPUs stretch the probes**, and stop the checks of relays and the trial lookups.
- **One slow batch lowers the limit to 1.5 MiB**, and from there in steps.

## Each change's own gain

Each row leaves one change out. Three runs, in turn; the longest wait in seconds, with the withheld cores.

| variant | longest wait (withheld) | thousand events/s | thousand lookups/s |
|---|---|---|---|
| no change | 22.8 (4.2), 14.8 (1.8), 19.3 (5.6) | 139, 110, 65 | 16, 25, 13 |
| without the lookups' pause | 26.7 (5.4), 11.1 (2.8), 19.5 (5.2) | 126, 293, 158 | 13, 20, 14 |
| without the longer probes and the relays' rule | 30.0 (4.2), 1.6 (2.3), 1.8 (2.3) | 358, 540, 529 | 3, 6, 6 |
| without the limit's change | 1.4 (3.7), 1.6 (3.2), 1.0 (2.6) | 506, 509, 508 | 5, 6, 7 |
| without spacing the lookups' refusals by their pause; 5 to 8 times the refusals | 1.8 (2.4), 4.8 (5.2), 0.5 (0.5) | 488, 432, 506 | 5, 3, 8 |
| all | **28.7 (7.4)**, 2.0 (4.8), 0.4 (0) | 218, 505, 503 | 3, 3, 15 |

Three more runs with all changes and 1.9 to 2.2 withheld cores had 0.5, 0.6 and, without the probe's longer timeout, 0.9. So the pause is necessary, and the probes' rule is worth about two thirds of what remains.
The limit's change is clear only in the model of `RequestAdmissionTest`: 25 refusals instead of 388 after one slow second. There, the age classes take a flood's longest wait from 23.6 s to under 10.2, and the backfill's pause takes the refusals of 20,000 live batches from 4,955 to under 20.
On real machines those two were measured only [together](separate-machines-at-the-limit.md).

## What failed

| attempt | result |
|---|---|
| Pinning each loop to one CPU; `SCHED_BATCH` | At 0.6 of the lookups: 7.0 s and 8.9 s, against 7.6. Pinning used the idle CPUs, and is no option for a product. |
| The nodes at nice 10, below etcd and the coordinators | 3.5 s (2.3), against 1.6 (1.1). |
| A pause from the last batch's latency alone, above 150 ms | 1.6 to 2.4 s: the first second's batches already took 1.4. |
| No refusal of a batch before it has waited 1 s | No gain that the runs resolve. |
| A target latency that grows with the square of the limit's inverse | None in the model. |
| A relay's tick waits up to 300 ms for the previous commit, not 50 | 0.58 s (2.2), against 0.60 (2.3). |
| A relay's check with a timeout that grows with the delay | The check had started before the delay rose, and still failed. |
| Contention from 0.2 ms on | On separate machines, stalled gateways refused 0.3% of the lookups at the standard load, which helped no write. Backfills paused only at those gateways, so peak season gained nothing. |
| A pause of up to 2 s; a target latency of up to 1.25 s | No gain on 7 CPUs. |

## When lookups start to pause

A quiet machine; three runs of 10 s each, in turn. The commit "Prototype separate thresholds for the pause of lookups" had the variants. The host withheld 2.3 to 3.1 cores from each first run at twice the load, and at most 0.7 from the others.

| from a latency, and a wait for each slice, of | 14 CPUs: longest wait, ms | thousand lookups/s | twice the load on 32: ack p99, ms | thousand lookups/s of 60 |
|---|---|---|---|---|
| 80 ms, 0.4 ms | 357, 381, 289 | 22, 23, 22 | 500, 225, 213 | 41, 47, 46 |
| 140, 0.8 | 458, 417, 399 | 24, 23, 24 | 342, 235, 259 | 41, 52, 49 |
| 200, 1.0 | 522, 409, 431 | 23, 23, 24 | 336, 281, 287 | 46, 58, 52 |
| **300, 0.6** | 500, 527, 467 | 25, 28, 28 | 399, 255, 404 | 51, 60, 59 |
| never (other runs) | | | 262, 289, 281 | 60, 60, 60 |

I had chosen 80 ms on the disturbed machine, before the feedback loops were gone. It cost a fifth of the lookups at twice the load, where nothing needs to yield. The table of gains above is of that threshold,
and the chosen one has not been run with several withheld cores of 14. A backfill's second, earlier pause on contended CPUs went with it, as one rule fewer.

## The relays' phases

A quiet machine, 48 x 3, three runs each, in turn; 30 s at the standard load, and 12 s at twice that, with the pause from 80 ms. The host withheld 0.6 and 0.3 cores from the first two runs.

| phases | ack p99, ms | cores | twice the load: ack p99 |
|---|---|---|---|
| **six** | 64, 37, 37 | 16.2, 15.0, 14.8 | 218, 213, 226 |
| three, with appends 4 ms apart | 48, 38, 39 | 15.1, 14.4, 14.6 | 213, 199, 183 |
| one, of 20 ms, with one append in flight | 43, 43, 51 | 13.6, 13.2, 13.3 | 225, 188, 185 |
| six, each loop pinned to one CPU | | | 197, 180, 228 |

Six stay: the p99 at the standard load is the main figure. Three are within the noise of that, and would need cohorts again.

## Unordered times

2 x 3 on two CPUs of a busy machine, 16 clients, one run each at the same time; thousand events/s in each 15 s. The counts were exact.

| event times | |
|---|---|
| current | 331, 358, 302, 377, 380, 369, 359, 355 |
| random within an hour | 207, 205, 178, 197, 192, 153, 160, 140 |
| random within 30 days | 201, 206, 177, 202, 190, 155, 160, 138 |

**So the fall with time is real for unordered times**, by a third in two minutes. Presumably each row is checked against more parts as they accumulate. It was not traced, and is open.

## Result

[The manual](../docs/performance.md#steady-load) has the runs beside release 4. That machine's 14 CPUs were just enough for release 4, which collapsed in the one run with 0.6 withheld cores. Without any, the
change takes the longest wait from about 750 ms to 500, and costs the lookups' p99. [On separate machines](separate-machines-at-the-limit.md) the final design showed no gain at peak season. The one with the pause from 80 ms
had a third of release 4's longest wait there, but on noisier machines, where the final one did not run.

On 10 CPUs, at commit 824548cc, in three alternating runs of 15 and 18 s with at most 0.01 withheld cores:

| | release 4.0 | 4.1 |
|---|---|---|
| 48 x 3, standard load: thousand events/s | 418, 316, 487 | 491, 498, 490 |
| longest wait, ms | 10,548, 16,742, 9,044 | 573, 606, 660 |
| lookup p50, ms | 2,589, 4,522, 1,876 | 4,096, 5,014, 4,145 |
| 24 x 3, peak season: longest wait, ms | 2,162, 6,063, 986 | 720, 585, 632 |
| ack p50, ms | 313, 354, 342 | 260, 227, 246 |
| the backlog's share of its rate | 0.77, 0.67, 0.75 | 0.63, 0.71, 0.61 |

## What the pauses and the probes broke

An independent model tester found four regressions against 4.0, none under overload: [the pauses](bugs/pauses-without-overload.md) and [the longer probes](bugs/contention-doubles-failover.md)
began on signs that less work would not remove. The figures above precede those fixes.

| option for the backfills' pause | outcome |
|---|---|
| Only while this gateway's CPUs are contended | Not built. The machine that lacks CPU time may be another. |
| Stop the backfills periodically, and measure the latency without them | Not built. Unless all gateways stop together, the others take the freed capacity, and each measurement raises the next. |
| **The lower of the live and the backfill latency, against 1.5 times the lowest live one of two minutes** | Chosen. With twice the lowest one, the model of 96 gateways refused 21 live batches, where its test allows 19. Under a backfill that lasts, that lowest one can rise, and the pause then ends. |

## What stands in the way

- **Below what the writes need, 48 x 3 on one machine still collapses.** On 7 CPUs, writes alone kept 497,000 events/s, and 200,000 to 256,000 beside the lookups, whose floor of 18 a second for each node and whose refusals
  then cost too much. With 2 of those 7 withheld, it saved 0 to 115,000, and release 4 saved 200. Attempts then exceed the client's timeout of 2 s, and starved nodes accept few connections.
- **Twice the load on one machine.** No tick, pinning or pause of lookups takes the p99 below 180 ms. Each of a batch's ten hops waits for a CPU, while the kernel leaves others idle. Fewer hops need [another protocol](any-two-replicas.md).
- **Peak season on separate machines** is bound by six relays and by the disturbed followers, while the median machine is half idle.
- **The standard load's p99** is bound by [the price of a commit](ack-tail.md#what-stands-in-the-way), as before.
- **A refusal is not quick for a client that ignores its advice.** Quick ones took the lookups' share from 15,000 to 8,000 a second.
