# Ingest: the peak rate, overload and cliffs

All runs are 4 x 3 on one 32-core machine with one virtual disk, last 4 to 12 s, and were made once
unless stated. "Busy" means a load average of 60 to 120 from builds: those figures show a failure
mode, not a rate. In the other runs, other processes still used up to 12 cores.

## Roofline for an event

An event is 334 bytes of JSON and 160 bytes as a row. The floors are reasoned. The measured column
is each function's share of a profile at 1.1 million events/s and 8.6 node cores, so it is cold.

| step | floor | measured |
|---|---|---|
| parse, canonical form, hash | 0.15 us: one pass at 2 to 3 GB/s | 0.65 us (0.37 us warm) |
| writer: validate, sort, digest | 0.05 us | 0.15 us |
| duplicate check | 0.02 us for a new event | 0.17 us |
| encode the group | 0.15 us | 0.44 us |
| merges and their checks | not examined | 1.2 us or more |
| all processes, at 1.8 million events/s | | 5.3 us |

Two other limits come before the CPU. One commit is in flight, so a shard's rate is its group's size
divided by encoding, sync and coordinator time. And the twelve replicas share a disk of 2.1 GB/s, to
which they write about 960 bytes for each event: 2.2 million events/s at best.

I expected parsing to matter, and it is a twelfth of the CPU time. It stays on the event loop for
bodies up to 512 KiB. At 48 x 3 a node parses 3.5 batches a second for about 0.6 ms each, so by
calculation 0.2% of its lookups wait, for less than that. The fan-out's coroutine frames were left
alone too: with one event a request, sending took 40% of the time and allocation 7%.

## The peak rate

The independent driver offered 1.8 million events/s and 2,500 lookups/s.

| design | events/s | ack p99 | note |
|---|---|---|---|
| parts above 1 MiB in files, groups of 4 MiB | about 1.1 million | failures | sync 26 to 64 ms, then 70 to 120 ms of checking |
| parts in segments | 1.66 million | 1,122 ms | checking 0.1 ms; 481 discards/s instead of 1,011 |
| and a target delay of 250 ms, not 100 ms | 1.68 million | 647 ms | a quarter of the retries |
| and LZ4 for large parts | 1.68 million | 774 ms | 1.5 more cores |
| files, LZ4, groups of 12 MB | 1.67 million | 1,012 ms | |
| **segments, groups of 8 MiB, 200 ms** (two runs) | 1.63 and 1.78 million | 1,286 and 449 ms | 10.9 and 9.5 cores |
| the same with LZ4 | 1.75 million | 598 ms | 11.3 cores, 17% fewer disk bytes |

The rates include the time to finish the last batch. The first second of a new cluster is always
slow, which is what the worse run never made up. With 2.2 million offered, the chosen design
acknowledged 1.87 million, and with LZ4 1.78 million. One shard alone took 870,000.
`peak_write_rate.py` on the final code acknowledged 1.79 of 1.8 million at 6.4 CPU seconds for a
million, but with a p99 of 1,180 ms and 258 MiB: the rate is at the limit, not safely below it.

A part in a file left memory as soon as it was synced. The next group's recheck then needed the disk,
and was handed back for a whole commit. The disk is the limit now, so LZ4 seemed certain to win, but
it nearly doubles the encoding, which is serial with the commit ("Try LZ4 for large insert parts").

## Overload

Writers used to be the only ones to refuse. A refused batch had by then been parsed, and stored by
its other shards, and its retry was the most expensive kind of write: all duplicates.

| busy machine | 2,000 clients, batches of 1,000 | 150 clients, batches of 10,000, one shard |
|---|---|---|
| writers refuse | 124 batches, then none for two minutes; refusal p99 2 s; 306 MiB | 90,000 events/s; refusal p99 1,294 ms |
| and a window at each gateway | 110,000 events/s, falling to none at times; 844 ms | 214,000; 86 ms |
| and paced retries | 383,000, level; 133 ms; 83 MiB | 217,000; 105 ms |

1. **The window** is a minimum plus what the shard acknowledged in the last 200 ms, so it needs no
   estimate of the capacity. It applies only after a sign of queueing. Latency alone is no such sign
   (reasoned): a slow disk or a failover would throttle a cluster that has capacity to spare. The
   writer therefore reports how long it held a request when it had no backlog.
2. **I assumed that a refusal was free.** With the window alone, clients returned after 50 ms with
   330 KB each, and receiving 7,000 such bodies a second filled the event loops that the writers
   share. The retry delay now grows so that refused bodies return at 100 MiB/s for each node.
   A client that ignores it costs more: the independent driver caused 3,000 to 5,000 retries a second.
3. **Small batches have their own share** of the window and of the writer's queue. Beside the hot
   shard, the standard load's retries fell from 1,944 to 908 with the window, to 162 with paced
   retries, and to 0 with the writer's share on a quiet machine.
4. Large bodies are parsed on their own two threads, so that encoding a commit never waits for them.
   This was not measured by itself.

Still open: with 2,000 clients on a quiet machine, 1.4 to 1.7 million events/s fell to about 650,000
after three seconds and stayed there. My guess, not checked: batches that were delayed by seconds
overlap merged parts in time, and are checked as a backfill. The independent driver, with 512
batches in flight, stayed at 1.8 million. The code allows it: once the probe budget of
`SearchIndex::SelectByRows` has run out, every key in a part's time range counts as a match, and more
than 64 make a backfill. Whether that caused the fall was not measured.

A backfill that its writer refused also marked the shard as congested, and its waiting bytes filled
the gateway's window, so live batches of the same size class got 429. Ignoring such refusals would
have left overload without control whenever live batches count as a backfill. So late batches have a
window of their own. A unit test shows the isolation; its effect under load was not measured.

At 48 x 3 with 60,000 lookups/s, the processors were the limit. A million events/s had an ack p99 of
639 ms on 22.9 cores; of two million, 1.6 million were acknowledged. Neither run had a refusal or a
failure, since the driver's 512 batches in flight fit in the 144 minimum windows.

### Goodput collapses when the event loops lack CPU time

The minimum window and the retry pacer are constants that assume a full core. A TSan build is far
slower, and serves about 25,000 events/s on one shard. Offered 60,000 for 8 s in batches of
250, with the default attempt timeout of 2 s, it acknowledged nothing from the eighth second until the
client gave up 40 s later. With the first attempt below, retries saturated all three event loops, and
the nodes logged seven writer takeovers in 30 s. No answer was wrong.
A release build on three shared cores showed the same
for five seconds.

| attempt, one run each on a busy machine | result |
|---|---|
| A write that is cancelled after 500 ms marks its shard as congested, since otherwise only a reply does | The same collapse |
| And a congested gateway refuses a batch if a timer is over 50 ms late, with a retry delay of 40 times that | Nearly nothing for 24 s, then 3,500 to 16,000 events/s |

Neither was kept. Reasoned, not measured: the minimum window must shrink after timeouts, and the
pacer's rate must follow the CPU time that receiving takes, without slowing recovery from a failover.
[Starvation](starvation.md) records the later changes, which were not measured with a TSan build.
`test_failovers_have_no_sanitizer_report[tsan]` runs near this limit on a busy machine.

## Cliffs

From `benchmarks/cluster/cliffs.py`. "Standard" is a second driver with the standard load. The two
columns differ in the machine's load as well as in the code, so only large differences mean anything.

| case | before, busy | after |
|---|---|---|
| 400,000 events/s in batches of 1,000 | p99 193 ms | 54 ms |
| batches of 1, 2,000 clients | 41,000 events/s | 99,000, all that was offered; p99 22 ms |
| batches of 100,000 | p99 2,150 ms; standard ack 885 ms, lookup 90 ms | 280 ms; 52 ms, 4.1 ms |
| 15,000 connections | no error; 48 MiB | standard ack 19 ms, lookup 1.4 ms; 42 MiB |
| 200 extra fields, 40,000 events/s | p99 2,392 ms, 316 refusals; standard ack 1,606 ms | 397 ms, 12; 315 ms; 230 MiB |
| hot shard | 90,000 events/s; standard ack 7.7 s, lookup 266 ms | 872,000; 332 ms, 8.6 ms; longest refusal 464 ms; 247 MiB |
| overload | collapse | 963,000; longest refusal 437 ms; 192 MiB |

A batch that touches a hot shard still waits in that shard's queue; it is only never locked out.

**Batches of one event** cost system calls, so a busy gateway holds them until the end of a 4 ms
interval, and their frames for one writer leave in one send. Merging their rows into one request
would need counts for each batch in the reply, and was not built. At 100,000 events/s, alternately:
7.8 and 6.9 cores with p99 22 and 28 ms; without the interval, 9.3 and 9.4 cores with 35 and 53 ms.

**Wide events** spent two thirds of their parsing on sorting keys and normalizing numbers. The parser
now tries the previous event's key order first, and copies a number that is already canonical.
`event_benchmark` on the busy machine, three alternating runs, as a multiple of the same run's plain
event, which cancels most of the noise: 51, 47 and 58 before; 37, 45 and 43 with the key order; 40, 31
and 34 with both.

## Longer runs

The peak rates above do not last. In runs of 60 s on an idle machine, 1.5 million offered events/s gave
1.13 and 1.16 million, on 8 to 9 cores. A run at 1.2 million held for 30 s; then the disk's mean write
wait rose from 2 to 12 ms while its throughput fell from 1,400 to 600 MB/s. That run also lost time to
the host. The cluster writes about 1,150 bytes for each event, so 1.8 million would need all of the
disk's 2.1 GB/s. Under `cliffs.py --cases overload` the rate falls steadily, from 1.7 to 0.5 million in
20 s, which would fit a duplicate check that grows with the age of the retried events. Neither case has
been profiled. At 48 x 3, twice the standard load saturates the processors at about 900,000 events/s.
