# Finding the parts of a lookup or a duplicate check

## Problem

A replica has about 100 insert parts, most of which span several days because 2% of the events are
late, and 20 to 120 files that overlap a given hash. A lookup pinned and sorted all of them, and
probed each through up to nine dependent cache misses and a mutex. The duplicate check did the same
for each request. In a profile of 8 x 3 under the standard load, the query service took 40 us of CPU
time for a lookup, plus 12 us in `preadv2`; a warm micro-benchmark had said 5 us.

## Roofline (reasoning)

A node shares its cores with 143 others, so every operation starts with cold caches and TLBs. A
dependent miss takes about 0.15 us, and an overlapped one about 0.02 us.

| step | least work | time |
|---|---|---|
| exclude 100 insert parts | 100 entries and 100 buckets, overlapped | 4 us |
| exclude 20 files | 9 levels, each overlapped | 3 us |
| read 5 rows from 3 parts | 15 dependent misses in each | 7 us |
| read one block of a file | a cold system call, and a copy of 5 KB | 5 us |
| check 21 rows that are newer than most parts | 100 entries | 2 us |

## Options

`replica_benchmark` sweeps 64 MiB before each operation. Thread CPU time in microseconds, three
interleaved runs, at a load average of 120, which inflates all figures. The commit "Try row-major
blocks, a hash index and a bit-sliced index" has every variant. Its first row imitates the old code
on top of the new part list, so it is not the old code itself.

| selecting the parts of a lookup | 100 insert parts | and 20 files | and 120 files |
|---|---|---|---|
| pin, sort, probe one at a time | 53, 59, 33 | 85, 85, 67 | 230, 232, 280 |
| **contiguous filters; lockstep probes; pin the matches** | 9, 11, 14 | 23, 24, 26 | 53, 66, 44 |

The first column is what the contiguous copies and late pinning gain. The growth along a row is what
the lockstep descent gains: a file costs 0.4 us instead of 1.7 us.

The starting design had one index of all young rows instead of a filter in each part. For 100 insert
parts of 100 rows, and a request of 21 new rows that lie within the time range of most parts:

| | add a part | lookup | duplicate check |
|---|---|---|---|
| each part by itself | 0 | 53, 59, 33 | 120, 98, 75 |
| **contiguous copies of the filters** | 4.5, 6.1, 4.8 | 9, 11, 14 | 22, 21, 24 |
| hash tables of shipments and of digests | 16, 19, 16 | 3.0, 3.5, 2.6 | 5.4, 3.5, 4.6 |
| bit-sliced Bloom filter, 64 parts to a word | 9.7, 9.7, 7.8 | 2.5, 2.3, 2.2 | 3.3, 3.4, 4.6 |

The last two rows are prototypes that time the index alone. They leave out the pinning and the descent
into the matches, the removal of parts, and the decoding of each insert part that the two followers
would need for its digests (about 8 us). Even so, the bit-sliced index wins this benchmark.

I chose the copies because of the profile of a running cluster. There the scan of the copies takes
1.3 us of a lookup, and the duplicate check's scan 0.6 ms a second on a writer at 16 x 3, because time
ranges exclude most parts for most rows. So a perfect index would save about 0.1 core at 48 x 3, and
maintaining it on three replicas would cost about as much (estimated from the table). A feed whose
event times are shuffled by seconds would be closer to the benchmark, and could save up to 0.4 core.

A copied filter also stays valid when its part is missing, so a quarantined insert part no longer fails
the lookups of other shipments.

## In a cluster

Three clusters of 8 x 3 ran the standard load at the same time, beside other work, and `perf` sampled
each for 8 s, three times. The first binary also lacks other changes, tcmalloc among them, so only the
micro-benchmark above isolates the index.

| binary | query service, us for a lookup | `preadv2`, us for a lookup | duplicate check, ms a second for a shard |
|---|---|---|---|
| before | 49, 38, 31 | 14, 14, 11 | 5.2, 4.0, 2.8 |
| with the index and reused buffers | 28, 24, 22 | 7, 8, 8 | 2.2, 2.1, 2.0 |
| and row-major blocks (`block-layout.md`) | 26, 23, 21 | 7, 8, 6 | 2.3, 2.2, 2.3 |

`preadv2` includes the reads of merges, and I did not find out why it fell. A lookup's 30 us is about
one and a half times the roofline.

## What did not help

- **Prefetching a whole block before decoding it:** three cold hits took 23, 19 and 29 us without it,
  and 22, 23 and 21 us with it. Removed.
- **Lockstep probes inside `Part::FindRows`:** a request of 1,000 rows for one part went from 34 to
  39 ns a row to 61 to 101 ns, since its rows share sections. Removed.

Not built:

- **Lock-free resident filters.** The filters of 2.5 TB take about 20 GB, so they must stay in a cache.
  The probes take one lock for 32 parts instead.
- **Cheaper rendering.** It takes 3 to 5 us of a lookup.
- **Cheaper opening of an insert part.** It was 0.5 to 0.8% of a node's CPU time.
- **Checking a whole group at once.** It would move the check into the commit chain.
- **Keeping the first merges in memory.** `preadv2` is now the largest item, a quarter of a lookup's time
  on the replica. Avoiding most calls would save up to 0.2 core, for about 12 MB in each replica.

## 20,000 parts against 200

`benchmarks/cluster/part_count.py`, 2 x 3 under the standard load, on an otherwise idle machine. The
clusters took turns, for only 6 s each.

| parts | lookup p99, ms | ack p99, ms | node RSS, MiB |
|---|---|---|---|
| 200 | 1.07, 1.04, 0.75 | 12.2, 12.5, 10.9 | 41 |
| 20,000 | 1.53, 0.84, 0.78 | 11.8, 10.1, 10.1 | 83 |

The goal of at most twice is met. It is not while the indexes load: in the first 5 s after a start, the
lookup p99 was 2.9 ms against 1.0 ms. The generated parts are small, so their filters all fit in the
cache, which those of 2.5 TB would not.
