# Admission: one queue for each resource

Unless a figure says "simulated" or "idle machine", it is one run on a machine with a load average of 20 to 160 from builds, with the
cluster pinned to two or three CPUs. Such figures show failure modes, not rates.

## Problem

At three times its capacity release 3 kept 27 to 40% of its rate, and a light producer waited 3 s. Each gateway always
admitted 1 MiB, a refusal first received the whole body, retries were paced only by advice, and lookups were never refused.
Fourteen decisions read an error's text.

## Roofline

On two CPUs a batch of 330 KB costs the cluster about 5 ms. A refusal costs 100 to 180 us even with `MSG_TRUNC`, most of it
the client's next connection and the loopback transmission of the body. A lookup costs about as much as its refusal.

So 400 clients that retry after 50 ms cannot have both quick refusals and 90% of the goodput: a cycle of 150 ms is 2,700
refusals a second, or a fifth of the CPU time. I chose the goodput. For lookups, refusing is useless while the wait is
tolerable, so they queue for up to 0.5 s instead.

## Design

- **`AdmissionQueue`** is self-clocked fair queueing with a refusal on arrival, by Little's law. CoDel was not built: it
  drops at the head, so each refusal would take the whole wait.
- **`WriteLimit`** sets the gateway's capacity from the latency, like TCP Vegas. It needs no knowledge of which resource
  is saturated. A signal from the writers cannot see the queues in sockets and run queues, where a starved cluster waits.
- **A 429 is delayed**, so that refusals cost a tenth of the useful work.
- **`LoopAdmission`** starts eight lookups between two polls.
- **Producers on one address** differ only in how they use their connections, so a mostly idle one is its own flow.

## What failed

| attempt | result | change |
|---|---|---|
| The base latency is the lowest of 4 s | Simulated: the standing queue became the base, and the target doubled up to 750 ms. A light producer waited 700 to 980 ms. | Gateways drain together, by the wall clock, before the base may rise. |
| They drain only if the base would rise by a quarter | It crept up in smaller steps: p99 364 ms. | Any rise counts. With the next row: 255 ms. |
| Purely multiplicative steps | One of six gateways held 60% of the total limit. | A quarter of a batch is added in each round trip. |
| One request may pass the queue | A light producer's second batch waited a round trip. | Two may: below 250 ms. |
| A client that leaves frees its share | Simulated, 144 gateways: 31 of 100 batches a second. | Its share stays in use for up to 1 s: 90. This was measured with the first row's change. |
| A slow failure lowers the limit, down to one batch | By reasoning, one client of a failed shard then blocks the node for the others. | Failures are no samples, and the limit stays above 128 KiB. |
| The time without progress counts as service time | By reasoning, a failover of 300 ms would refuse requests. | Only completed requests count. |
| Every ticket weighs an eighth in the mean | By reasoning, one pause of the loop replaces the mean, and refuses an iteration's lookups. A light client's lookup p99 was 1 to 2 s. | Tickets that are held together count once. |
| Other lanes wait up to 100 ms for each read while a duplicate check runs | By reasoning, with one lane for merges and lookups a backfill would starve both. | Each lane keeps one read in flight. |

## Figures

On an idle machine, commit 7860c38b against release 3, three alternating runs of 20 s. They include all other changes of
that commit. Six pinned clusters shared the disk. The driver has 512 batches in flight and ignores `Retry-After`; the control has 16.

| case | release 3 | now |
|---|---|---|
| 2 x 3 on two CPUs, three times the peak: thousand events/s, of the control's | 92 of 157; 84 of 141; 78 of 156 | 250 of 281; 250 of 259; 197 of 188 |
| a light producer's ack p50, and its longest, ms | 1,618 to 2,246; 15,626 to 19,363 | 97 to 105; 207 to 305 |
| a refusal's p50, and its longest, ms | 11 to 20; 657 to 890 | **103 to 190; 1,726 to 1,914** |
| three times the peak in lookups: share of the peak | 1.04 to 1.12 | 0.88 to 0.92 |
| the ack p50 meanwhile, and before, ms | 370 to 417; 10 | **33 to 37; 6** |
| 4 x 3 with a quarter of three CPUs: thousand events/s, of the control's | 1.3 of 16; 2.1 of 19; 5.5 of 14 | 36 of 26; 32 of 26; 31 of 21 |
| seconds until normal | 4 to 5 | 1 to 2 |
| an hour-old backlog, as a share of the peak: new; half stored | 0.42 to 0.56; 0.23 to 0.27 | 0.70 to 0.80; **0.36 to 0.41** |
| the live ack p50 beside a stored backlog, ms | 17 to 18 | **109 to 125** |

Bold figures miss their targets or are worse. While starved, some lookups are refused so that writes continue.

Simulated (`OverloadTest`, `previous_release_overload_test`): 500 clients against 16, one shard, a fifth of the CPU speed.

| | batches a second | a light producer's longest wait |
|---|---|---|
| release 3 | 0 of 133 | 15,623 ms |
| now | 138 of 142 | 329 ms |

Three times the peak in writes, 2 x 3 on two CPUs, before the relays and the new duplicate check. The control keeps 24
batches in flight, and made 204,000 events/s. The rate fell with time in every run, so the limit was not the only bottleneck.

| lowest target latency | events/s | light producer: ack p50, longest, ms |
|---|---|---|
| **100 ms** | 97,000; 101,000 | 87, 198; 92, 206 |
| 150 ms | 126,000 | 164, 1,597 |
| 250 ms | 189,000 | 1,118, 7,700 |

On saturated CPUs the latency hardly depends on the limit, because small commits fill any spare time: etcd had 19% of the
profile. A higher target buys batching. The long waits of the light producer came from losing its place as a light flow
after one slow batch; its connections now keep 2 s of credit.

Three times the peak in lookups: 0.87 to 0.90 of the peak rate, and an ack p50 of 50 to 64 ms against 8 to 12 without the
flood. Release 3 had 515 ms. Two lookups for each poll gave 33 ms, but the worst starved run.

A quarter of the CPU time, 4 x 3, in events/s:

| | runs |
|---|---|
| the client keeps 16 batches in flight | 25,200; 10,800 |
| 512 in flight | 2,600; 5,200; 3,900; 300 |
| and lookups pause for twice an iteration's excess over 1 ms | 17,900 |

In the one collapse whose limits I sampled, the gateways were at one batch each. A loop that always has a lookup to start never blocks, so every hop of a
commit waits for a round of the scheduler. The pause now starts at 10 ms, since at 1 ms it did not help beside a flood of
lookups. A quarter of the profile was the stopping and continuing of threads, and nodes still gave up roles.

## Size

The files of the windows, pacers, queues, pools and the duplicate check, with their parts of the router, the writer and the
HTTP and RPC servers. Lines are rounded, and constants are the named numbers and the rows of the lane table.

| | lines | constants | lanes | queue implementations |
|---|---|---|---|---|
| release 3 | 1,150 | 47 | 16 | 5 |
| now | 1,400 | 32 | 6 | 1 |

The goal was less code and half the constants. Fairness, lookup admission and the paused body are new, and the write path's
nested timeouts remain, now capped by the caller's deadline.
