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

## Second measurement, and the remaining misses

An idle machine, release 3 against this code, three alternating runs with 12 s of overload. Six pinned clusters ran at once.
The variants are the switches of the commit "Add experimental switches for overload policies", which the next one reverts;
each ran three times, beside the default. That default spaced refusals by 1 ms. The light producer's figures are the mean of
its one-second medians, and its longest wait, from the second second on.

| case | release 3 | now |
|---|---|---|
| 2 x 3 on two CPUs, 900,000 events/s offered: thousand events/s, of the control's | 137 of 212; 140 of 246; 121 of 172 | 363 of 278; **220 of 269**; 268 of 284 |
| the light producer, ms | 1,245 to 1,514; 7,471 to 8,781 | 157 to 198; **495 to 1,310** |
| a refusal's p50, and its longest, ms | 8 to 27; 437 to 578 | **307 to 409; 1,107 to 1,144** |
| 2,400,000 offered: thousand events/s | 89 to 111 | 296 to 305 |
| three times the peak in lookups: share of the peak | 0.94 to 1.11 | **0.83, 0.94, 0.88** |
| the ack p50 meanwhile, and before, ms | 352 to 409; 9 to 10 | **35 to 36; 6** |
| 4 x 3 with a quarter of three CPUs: thousand events/s, of the control's | 12 of 26; 6 of 24; 1 of 17 | 46 of 39; 47 of 35; 43 of 30 |
| seconds until normal, any case | 0 to 3 | 0 to 2 |
| an hour-old backlog, as a share of the peak: new; half stored | 0.49 to 0.59; 0.23 to 0.25 | **0.65 to 0.72; 0.35 to 0.38** |
| the live ack p50 beside a half stored backlog; a stored one, ms | 18 to 19; 10 to 14 | 20 to 26; **46 to 49** |
| a producer at 65% of the peak: seconds behind after a burst, and 50 s later (1 is the method's offset) | 9.4 to 9.8; 1.0 | 8.2 to 8.5; 0.8, 2.4, 1.1 |

### Refusals

The flooding driver reconnects after each 429 and has no `User-Agent`, so nothing tells it from the probe. Its clients number
the refusals' rate times their latency. A refusal's delay now counts from its arrival, which halved the longest, from 1.9 s.

| refusals | thousand events/s | a refusal's p50, ms | the light producer's p50, ms |
|---|---|---|---|
| 1 ms apart | 363, 220, 268 | 307 to 409 | 157 to 198 |
| and delayed by at most 80 ms | 179, 243, 248 | 87 to 91 | 135 to 160 |
| **4 ms apart** | 362, 375, 340 | 469 to 611 | 130 to 142 |

Quick refusals cost a third of the goodput, and still miss the p99: in two runs a batch was refused after 0.9 s in the queue.
The other cases were not repeated with 4 ms.

### The light producer

It shares the commits of the flood, so its latency is the limit's target plus the limit's overshoot. Higher targets were worse
(above). Without the 2 s in which a delay does not lower the limit, its p50 was 110 to 114 ms, its longest wait 214 to 532, the
rate 351,000 to 368,000, and no writer called itself slow, against two to four in a run. Those 2 s stay, because a
[rack's return](peak-season.md) needs them. A rule that serves both is open.

### Lookups

Six busy event loops share two CPUs, and each hop of a commit waits for their time slices: on a busy machine, the sync and
the coordinator's call each took 9 to 12 ms. Only idle CPU time removes that.

| after each eight lookups | thousand lookups/s | ack p50, ms (6 without the flood) |
|---|---|---|
| **nothing, unless the iteration took 10 ms** | 29 to 30 | 35 to 36 |
| `sched_yield` | 22 to 26 | 22 to 24 |
| a pause of twice the scheduling delay above 0.5 ms | 11 to 17 | 16 to 20 |
| a pause of the scheduling delay | 16 to 20 | 16 to 20 |

None reaches twice the latency, and each misses the goodput. A time slice of 0.1 to 20 ms for the loops (`sched_setattr`,
250 Hz) changed nothing, in single runs on a busy machine. A pause whenever the process is starved, even without waiters,
refused the light lookups of `WriterRoleTest.ASharedSlowdownMovesNoRole`.

### A backlog beside live writes

I first guessed that the live batches waited in the duplicate check's queue. The commit stages showed 0.4 ms there, and 77 ms
in the sync and the coordinator's call: the backlog's checks kept the CPUs busy at the normal priority. They now run in the
background lane. By itself, that lowers the live p50 from 62 to 64 ms to 20 to 26 beside a half stored backlog, and from 68 to 86
to 46 to 49 beside a stored one. The stored backlog's share of the peak fell from 0.37 to 0.40 to 0.34 to 0.39. Longer time slices
for those threads gained nothing. The rest is untraced; a guess is the gateway's queue, which a new connection shares with the backlog.

The half stored backlog costs 12 us of CPU time an event, and a new one 6.4 (one run, busy machine). The difference is the
decoding of blocks that confirms each stored row. [Time buckets](duplicate-check.md) and the lane have not changed that. The
replay, from 32 Python threads, also used only 1.6 of the two CPUs.

## Size

The whole files of the windows, pacers, queues, pools and the duplicate check, and the admission functions of the router, the
writer and the HTTP and RPC servers. Constants are the named numbers and the rows of the lane table.

| | lines | constants | lanes | queue implementations |
|---|---|---|---|---|
| release 3 | 1,100 | 47 | 16 | 5 |
| the first design | 1,360 | 32 | 6 | 1 |
| now | 1,300 | 30 | 6 | 1 |

**The goal of less code and half the constants is missed.** The clock's scheduling delay replaced the refusals' two estimates,
and a ticket became a `unique_ptr`. What remains above release 3 is what it lacked: fairness between producers, the bypass for
light ones, lookup admission and the paused body. The write path's nested timeouts remain too, capped by the caller's deadline.

## A long flood, on a busy machine

`waybill bench` against 2 x 3 on two CPUs of a busy machine: 12 clients, 2,000 for 36 s, and 12 again. Two runs made 124,000 and
140,000 events/s, then 69,000 and 67,000, and then 45,000 and 40,000. Two more, at a load average near 300, reached zero. The idle
machine's floods lasted only 12 s. A shorter run logged failed merges and degraded replicas, so a guess is a debt of merges,
which starve at their low priority. The same run with 12 clients throughout would tell that from the growth of the data.

## A long flood

The floods above last 12 s. With 2,000 clients of `waybill bench` for 36 s on two CPUs of a quiet machine (commit 8b5e1c2a, one run), the rate was 289,000
events a second before, 174,000 in the flood's last third, and 105,000 with 12 clients afterwards. It fell to 10,000 in the sixth second, and it had already
fallen from 360,000 to 146,000 within the 12 s before the flood. One shard's nodes quarantined seven to nine parts each. [The cause](long-flood.md) was found later. The fall before
the flood suggests the merges' backlog or the duplicate check beside it, and not the admission; neither has been traced.

## Third design

Figures marked "quiet" are from an otherwise idle machine, where five pinned clusters shared the disk. The others are single runs on a busy one, with
the data in tmpfs and the cluster at a raised priority. All clusters are 2 x 3 on two CPUs, and the new code has no profile-guided optimization.

### Where the time goes

Under a flood of 512 batches in flight, with refusals delayed by at most 60 ms, the limits of all six gateways fell to 6 to 8 batches together, and the rate to
22,000 to 55,000 events/s. A client with 16 in flight made 230,000. So quick refusals did not cost the goodput by themselves. They raised the latency above the target,
the limit fell to one batch, and the fixed cost of tiny commits then filled the CPUs. A refusal took about 180 us there. Half of that is the discarded body, and a quarter the close.

### The limit

| change | replaces | gain by itself |
|---|---|---|
| Below 1.5 MiB, the target is 100 ms x 1.5 MiB / limit | The additive term that equalized gateways | Not separated from the next row. Together: 21 to 35 batches in flight, and 236,000 events/s against the control's 224,000. |
| The 100 ms apply only while batches wait for the limit; otherwise 750 ms | The 2 s without a reaction | In the model, 8 s at 200 ms delay no batch (`LongSlowdownMakesNoBatchWaitForAdmission`). A flood is limited from its first round trip. |
| A flow may have twice the limit waiting | | Batches refused only after 1 s in the queue: 2, against 89 and 445 with a margin of four in Little's law. |

With 2 MiB instead of 1.5, the model's light producer had a p99 of 266 ms instead of 191. The cost of the second row: a flood that is spread so thinly that no
gateway reaches 4 MiB is limited only at 750 ms.

Rejected on paper: a fixed limit, which cannot serve both a starved cluster and one gateway that takes all writes; a limit that is only a function of the latency,
which caps a gateway at 5 batches a second when a commit takes 400 ms; and taking the base latency whenever the limit is at its floor, which lets gateways raise each other's targets.

### Refusals

Each refusal now gets its own time to return. The first 4 s until then are the advice in the response, and only the rest delays it. So clients that follow the advice are refused at once.
`waybill bench --clients 1000` follows it, but starts a new batch when one fails:

| interval between two return times | refusal p99, ms | cause of the slow ones |
|---|---|---|
| no advice (before) | 1,098; quiet: 1,098 | all are delayed |
| 2 ms, or half the loop's delay; advice up to 1 s | 1,098 to 1,147 | the writers' loops are late, so their nodes pace slower than clients arrive |
| the same, up to 4 s | 1,081 to 1,147 | the same |
| from the gateway's own limit | 83, 328, 877, 1,032; quiet: 80, 1,016 | clients accumulate at the gateway with the lowest limit |
| from the target, equal on all gateways: 2.6 ms | 83, 68, 87 | |
| **the same: 5.2 ms** | 1,081, 67, 72 | in the first run two nodes gave up their roles |

The test remains an expected failure, since a sudden fall of the rate still makes queued batches time out.

**Clients that ignore the advice miss the p99 of 100 ms.** 512 of them, which retry after 50 ms, need about 2,500 refusals a second for that: 12% of two CPUs at 100 us each, and 22% at 180.
At about 2,000 a second the goodput was 237,000 against the control's 301,000, and at 2,800 it was 170,000 against 224,000. Closing without reading the body would halve the cost, but a client that is
still sending would then see a reset instead of the 429. So the goodput has priority.

### Results

Quiet, with 15 s of a flood that ignores the advice. The versions ran at the same time, three times, on a host that was slower than the earlier ones.

| | release 3 | second design | commit 096e4917 and later |
|---|---|---|---|
| thousand events/s, of the control's | 55 of 101; 68 of 163; 53 of 163 | 153; 188; 175 | 169 of 167; 165 of 177; **185 of 210** |
| a light producer's ack p50, ms | 2,413 to 2,661 | 222; 144; 185 | 141; 152; 166 |
| its longest wait, ms | 13,507 to 14,945 | 2,054; 432; 1,103 | **356; 397; 1,175** |
| a refusal's p50, ms | 15 to 33 | 891 to 978 | **636 to 705** |

One earlier run on a faster host gave 278 of 290, 113 and 245 ms, against 270, 141 and 383 ms. With a quarter of three CPUs, one run gave 36,700 events and 2,449 lookups a second, against the control's
31,700 and 2,491, and the second design's 43,900 and 1,638. So **the light producer's 250 ms are still missed**. It shares the flood's commits, and the control's own light producer waited up to 216 to 240 ms.

### Lookups

The switches are in c2ce8986, which the next commit reverts. 100,000 lookups a second are offered, and the ack p50 is 6 ms without them.

| lookups for each poll | thousand lookups/s, in each second | ack p50, ms |
|---|---|---|
| **8** | 23 to 40 | 30 |
| 8, then `sched_yield` | 15 to 29 | 21 |
| 4, then `sched_yield` | 17 to 25 | 15 |
| 2, then `sched_yield` | 11 to 19 | 12 |
| 2, without it | 12 to 20 | 33 |
| 8, and none while the node has a commit in flight (a noisier period: 43 ms without it) | 15 to 22 | 37 |
| the same, with `sched_yield` | 11 to 18 | 25 to 33 |

Only short turns on the CPU reach twice the latency, and they halve the lookups. So the cause is the kernel's round of time slices among six busy loops: it cannot know which of them has a commit's
message. A node that pauses its own lookups does not stop the other five. The remedy is a separate low-priority thread for lookups, which the single owner of a node's state rules out. **This stays a miss.**
A wrong guess was that each process has its own scheduler autogroup; a local cluster shares one.

The pause after a long iteration is gone. With a quarter of three CPUs it gave 24,600 events and 1,005 lookups a second, against 23,900 and 1,456 without it.
**That one run was too little evidence.** Quiet, under a flood of lookups, the pause by itself gave an ack p50 of 38 and 46 ms, against 59 and 48 without it. In four runs each, the second design had 35 to 42 ms
and 22,000 to 25,000 lookups a second, and this one has 50 to 57 ms and 19,000 to 21,000. **So the pause is restored**; the figures here, and the count of lines below, are without it.

### Handshakes

480 connections that only repeat a TLS handshake, beside the standard writes on open connections; and a health check on a new connection, beside a client that opens 2,000 on a saturated cluster:

| handshakes of clients | one-second ack p99, ms | the health check's longest, s |
|---|---|---|
| **no limit** (8 threads for the first column, 16 for the second) | 240 to 500, at half the rate | 0.15 to 0.19 |
| 16 threads at nice 10 | 210 to 2,300 | |
| one at nice 10 | 12 to 17 | |
| two at nice 10 (commit 19946945, reverted) | | 3.2 to 3.9 |
| two at nice 10, newest first | 9 to 27 | 10 |
| two at the normal priority | 84 to 171, newest first | 1.4 to 3.7 |

A limit protects the commits, but a client whose requests wait opens more connections, and the health check waits behind those. An independent model tester found that. Newest first buries the second step of
a handshake under new first ones. Nothing before the handshake tells a health check from a flood on the same address.

**The end of a connection tells a client with a key from one without.** So `HandshakePriority` counts, for each address, the handshakes after which no request was authorized. Above five a second, that address gets the
one thread at nice 10. The client with 2,000 connections uses them, and other addresses are not affected. A limit on the rate was not built, because it would starve a proxy's other clients on an idle machine.
The RPC port is left alone: a local cluster's peers share one address, and abandon handshakes when they are short of CPU time.

96 connections from the writer's own address, 2 x 3 on two CPUs of a machine at a load average of 70; three runs of 4 s:

| | ack p50 without the flood, ms | with it | its p99 |
|---|---|---|---|
| before | 9, 14, 13 | 121, 565, 176 | 2,365, 2,009, 982 |
| now | 13, 17, 15 | 38, 39, 23 | 1,400, 3,323, 1,309 |

Those runs had a threshold of 25 a second. At a load average of 160, the flood itself made only 25 to 35 for each node, so it kept the normal priority, and the p50 was 420 to 660.
With five a second, at a load average of 180, it was 23, 25 and 23, against 18, 16 and 19 without the flood.
The p99 is presumably the wait of the writer's own new connections. `SCHED_IDLE` was not tried: such a thread can hold a lock of OpenSSL or of the allocator for which the event loop waits.

### Size, counted again

The method is the earlier one, with the functions now listed. Release 3's are its window checks and refusal parsers in the router (148 lines), the sample parse (17), the writer's capacity (42) and the retry
delay (25). Today's are the session's and parser's (74), the RPC server's (11), the router's (15), the writer's (29) and the listener's (14). Those figures are counted by hand, to about 10 lines.

| whole files, in lines | release 3 | second design | now |
|---|---|---|---|
| windows, pacers, limits and queues | 263 | 604 | 490 |
| thread pool, lanes and read priority | 412 | 390 | 307 |
| duplicate check | 254 | 248 | 274 |
| the pacing of accepts | | | 65 |
| functions elsewhere | 232 | 135 | 143 |
| **in all** | **1,161** | **1,377** | **1,279** |
| constants | 47 | 30 | 27 |

**The goal is still missed, by about 120 lines and four constants.** The first attempt removed the limit's transient state, the lookups' pause, two of the three classes of a connection, and the table of thread
counts: 197 lines. The combined duplicate check and the pacing of accepts, which each fix a collapse, added 91 lines and three constants. The second attempt was to delete whole mechanisms, and each has a measured
gain or a test of its own: the read priority (an ack p99 of 201 ms against 19 s, `cold-lookups.md`), the bypass for light flows, the detection of idle connections, and the measurement of the base latency. The pause seemed to have none.
