# Seeding a replica while the shard merges

## Problem

A new replica has to copy terabytes from a shard that replaces 50 old parts a minute. The goals, for
3 GB or more from a cold page cache under the standard load: copy at most 1.15 times the final size,
at 200 MB/s or more, and keep the donors' lookup p99 within 1.25 times its steady value plus 1 ms.

Reading the catch-up code showed what stood in the way. It fetched one 1 MiB chunk at a time, on the
connection that commits use and the threads that lookups use, through both page caches. It verified
a file only at its end, and a restart discarded it. Nothing paced it, and every merge waited for the
copy of every reachable peer.

## Method

`benchmarks/cluster/seeding.py` runs one shard on three donors and a recipient, all on one virtual
disk. The history has 18 closed days of one 100 MB part, and 90 open days of seven parts, 20 MB in
all. A late batch completes one open day, in random order, so no fetch order can avoid those merges.
Such batches add 4,500 events/s to the standard load. The merges come in bursts of eight.

**Every latency and rate here was measured while builds and simulations of other work ran on the same
32 cores and disk, with a load average of 25 to 117.** The steady lookup p99 alone varied from 3 to
15 ms between runs of the default shape. The byte counts do not depend on that. "p99" in the tables
is the mean of the one-second p99 values during the seed, beside the same seconds of a run without
one. No run that reported a result had a wrong answer or a failed request.

## Following the manifest against a pinned snapshot

The commit "Seed from a pinned snapshot, for comparison" makes the donors keep every part of the
first manifest, and the recipient copy all of them before it turns to the live one. Everything else
is the same. Each row is one run, except the first, which is ten.

| design | limit for each donor | seconds | old merges | copied / final size | extra disk on a donor | on the recipient |
|---|---|---|---|---|---|---|
| follow | default, or fixed at 400 MB/s | 8 to 23 | 10 to 31 | 0.995 to 1.005 | 24 to 35 MB | 0 to 16 MB |
| pinned | default | 7.5 | 11 | 1.06 | 209 MB | 66 MB |
| follow | 17 MB/s | 67 | 74 | 1.11 | 57 MB | 0 |
| pinned | 17 MB/s | 103 | 117 | 1.60 | 2,084 MB | 117 MB |
| follow | 12.5 MB/s | 100 | 94 | 1.08 | 35 MB | 16 MB |

The throttled runs have only open days (`--closed-days 0 --duration 120`), 3.4 GB, of which about 147
were still unmerged when the seed began. A ratio can be below 1 because the final size includes the
live writes. A run at 11 MB/s finished its seed just after the load had ended, so it printed no result.

A snapshot costs every byte that merges replace, once in transfer and once on each donor's disk, and
that cost grows with the duration. Following wastes only the parts that were copied before their merge.
It also needs no lease on the donor: a file is pinned for one read.

## Order

Parts are ranked with the merge planner's own grouping: parts that are never merged, single parts,
incomplete groups by the bytes that they still need, and last the groups that are due, in the reverse of
the planner's order. Its gain was not measured by itself. In the default shape it puts the closed days
first, and the waste is near 0; where all days are alike and it has nothing to go by, the waste is 8 to
11%.

## Adopting merge outputs

This is reasoning, not a measurement. If a seeding replica adopted every output, as an active one
does, the backfill of those days would bypass the pacer. If it adopted none, each merge of new rows
with one old part would move the new rows into the backlog, and a backfill slower than the ingest
would last until the day ends. So it adopts an output if it holds at least half of the input bytes.
A declined merge then at most doubles a group's missing bytes, while its new rows grow eightfold
from tier to tier.

Repeating the merge locally would avoid the second copy altogether, but needs equal bytes from every
release. With a waste of at most 11% it was not built.

## Adaptive pacing against a fixed rate

Separate runs were too noisy to compare, so one run alternated 13 times between six seconds without
a seed and up to six seconds of a seed that was then cancelled, with 15 old merges a minute. Each pair
is the lookup p99 in ms without and with the transfer. The pacer had all three signals, but still one
p99 over its whole history.

| pacing | MB/s from all donors | lookup p99 | pairs within the limit |
|---|---|---|---|
| adaptive, 16 to 400 MB/s each | 135, 474, 364, 137, 452 | 3.6/22.9, 2.7/5.8, 5.8/7.0, 8.3/9.2, 6.1/9.7 | 2 of 5 |
| fixed, 400 MB/s each | 765, 730, 470, 457 | 11.7/6.3, 5.5/5.4, 8.3/17.4, 7.0/19.7 | 2 of 4 |
| fixed, 70 MB/s each | 207, 209, 201, 198 | 2.4/2.5, 5.1/4.9, 9.4/11.1, 10.8/12.8 | 4 of 4 |

A fixed rate that suits this machine protected lookups best. A fixed ceiling was harmless while the
machine had capacity, and more than doubled the p99 when it had none. Adaptive pacing stayed within
3.6 ms of the steady value, apart from the first pair, at up to about twice the safe fixed rate. That first
spike also appeared at the start of two other clusters' first seeds, and is unexplained.

Adaptive pacing stays the default because 70 MB/s is right only for this disk and load; this run
does not show it to be better than a well-chosen rate. Equal limits give a fixed rate.

The complete runs of the default shape:

| version | MB/s | lookup p99, steady / seeding | limit | ack p99, steady / seeding |
|---|---|---|---|---|
| lookup and sync signals | 268 | 10.5 / 16.0 | 14.1 | 20 / 32 |
| | 421 | 6.2 / 7.2 | 8.7 | 12 / 27 |
| | 354 | 11.2 / 13.6 | 15.0 | 18 / 21 |
| with the event loop signal and 2 ms bursts | 145 | 4.1 / 7.3 | 6.2 | 9 / 18 |
| | 203 | 14.0 / 21.3 | 18.5 | 33 / 45 |
| | 235 | 14.6 / 24.7 | 19.3 | 27 / 44 |
| with the upper quartile of windows (current) | 188 | 8.4 / 13.5 | 11.5 | 20 / 31 |
| | 195 | 7.6 / 12.3 | 10.6 | 16 / 26 |
| fixed, 400 MB/s each | 375 | 3.3 / 16.6 | 5.1 | 8 / 31 |
| | 327 | 13.2 / 20.5 | 17.5 | 25 / 42 |

The first row's steady values cover its whole steady run. Two runs of the first version with 2.8 GB gave
247 and 292 MB/s, and also missed the latency limit: 11.3 / 16.3 and 6.1 / 10.2.

The load average rose from about 30 in the first three rows to 70 to 110 in the current version's, so
the rows do not rank the versions. The current version missed both the rate and the latency limit on
that machine.

## On an idle machine

Replacing 12 nodes of 100 MB each under load raised the worst 10 s ack p99 to 2.7 times the steady
one. The slow commits spent their time in segment and etcd syncs. Four seeds ran at once, each from
three donors that started at 100 MiB/s, on one disk, and each ended within 0.5 s, before the pacer
had reacted twice. Every node also replaced its topology file at each step. Transfers now start at
16 MiB/s, and a node stores the changes of other nodes' shards after a random delay. With both, three
runs on another idle machine gave 1.59, 1.08 and 1.16; the two changes were not measured apart.

On a later build and a busy host (its vCPUs waited 73 to 508 s in a run, against 0.5 s), one phase in
each of three runs exceeded the bound: draining with 3.66 and 2.18, and replacing with 4.67. The
longest wait was 95 ms. The host is the likely cause, but the build differed too.

Three runs of the default shape on the idle machine met every limit:

| MB/s | copied / final size | old merges a minute | lookup p99, steady / seeding | limit |
|---|---|---|---|---|
| 424 | 0.999 | 53 | 1.77 / 2.59 | 3.21 |
| 434 | 0.999 | 62 | 1.54 / 2.74 | 2.92 |
| 410 | 0.999 | 52 | 1.61 / 2.89 | 3.01 |

## An increment that follows the congestion

With 625 old lookups a second and a limit of 2,100 IOPS, 42% of a donor's intervals had slow lookups, their p99 was 238 ms, and duplicate checks made the
longest wait 94 ms. A step of 25 MiB/s undoes a cut of 30% at once below 85 MiB/s, so the rate never stayed under a low limit.

The model is `TransferPacerTest`, with a disk of 50 MiB/s. The clusters had 5.3 and 4.8 GB, on a machine at a load average of 45 to 120, one run each.

| increment | model: time over the limit; MiB/s | 2,100 IOPS: MB/s; lookup p99; worst 10 s ack p99 | `seeding.py`, MB/s |
|---|---|---|---|
| constant | 39%; 51 | 258; 247; 36 | 259 |
| halved by each slow interval | 6.4%; 43 | 106; 122; 37 | about 130 |
| **divided by 1 + 10 times the share of slow requests** | 6.8%; 43 | not run | not run |

It grows by a fifth in each other interval. The second variant is the commit "Shrink the pacer's increment after each slow interval". It halved the rate
wherever a few requests were slow for other reasons, and the third keeps the increment there.

`seeding.py` had also lost its shape: format 2 had halved its data, and a higher fan-in had ended its merges of old parts. Three quiet runs of that shape, with
the constant increment, copied 1.55 GB at 250, 323 and 302 MB/s, within the latency limit. It has over 3 GB and its merges again.

One run of that with the final pacer, on the virtual disk and beside three index builds of another cluster, met every limit: 3,185 MB at 591 MB/s, 0.999 times the
bytes, 67 old merges a minute, and a lookup p99 of 2.58 ms against a steady 3.53.

## Wrong guesses

- **Handler latency shows what a transfer costs a lookup.** A profile of a donor at about 100 MB/s
  showed its event loop 40% busy, with copies, checksums and socket calls prominent. A lookup waits for
  the loop before its handler starts. The pacer now also samples how late a 2 ms timer fires.
- **Samples taken at the floor are steady.** In a unit test where any transfer slowed lookups, the
  rate fell to the floor, took the slow samples as normal and rose to the ceiling. Steady values now
  come from idle time and from separate probes.
- **One p99 over the history is the steady value.** After a two-second stall in the steady run, a seed
  kept 235 MB/s through seconds with a p99 of 40 ms. A stall of over 1% of the samples sets that p99.
- **The wait for the next chunk shows throttling.** With eight requests queued, a chunk arrives often,
  although each waits long. They timed out in the donor's queue and were answered out of order, so
  24 chunks sat unwritten in memory. The window now follows each request's whole wait.

## Planning with 20,000 missing parts

A plan with bulk parts is followed for 40 us per manifest entry, 0.8 s here, while missing insert
parts are still fetched at once. That was not enough: each retired insert part was compared with every
missing part, through a map lookup. Indexing the missing parts by insert version took those lookups
from 20% of the recipient's event loop samples to about 1%. A wiped replica of 20,000 small parts caught
up in 15 s under load, before and after.

Two more runs of that later build were too disturbed to compare. Beside compilers, the steady ack p99
was 55 ms, and growing reached 2.67 times that, with a longest wait of 170 ms. In the other, a
simulation on 30 cores overlapped the operations: growing reached 9.9 times, and 290 ms.
