# Queries

## Problem

Parts are sorted by shipment, in blocks of 32 to 64 rows, because lookups come first. A query wants
the opposite: two fields of every row, or the next rows by time. The aims for one core were 40 million
rows a second for a count and an average by status and hour, and 400 million for a count of one
customer. Dashboards beside the standard load may at most double its p99.

Every figure here is from a 32-vCPU machine that other builds kept at a load average of 45 to 145.
CPU times of one binary differed by up to a factor of two between runs.

## Scan speed

`query_benchmark --benchmark_filter='Average|Count'`: a million rows in a file in the page cache. CPU
nanoseconds a row, three runs each, with the binaries running side by side.

| step | by status and hour, LZ4 | Zstandard | one customer, LZ4 | Zstandard |
|---|---|---|---|---|
| 1. Column decoding, all fields compressed together | 134, 135, 103 | 320, 206, 232 | 76, 55, 66 | 198, 174, 228 |
| 2. Dictionaries outside the compressed payload | 52, 59, 56 | 29, 30, 28 | 15, 15, 15 | 12, 11, 11 |
| 3. Abseil's string hash for group keys | 51, 62, 54 | 59, 45, 43 | 19, 15, 19 | 14, 12, 12 |
| 4. A direct-mapped cache of key pairs, and branch-free id passes | 52, 37, 45 | 37, 25, 37 | 27, 14, 25 | 14, 11, 18 |

Step 1 is the commit "Add filtered scans and exact aggregates, and waybill query". In its profile,
decompression took 33% and 58% of the two LZ4 queries and 68% of the Zstandard one, and hashing and
comparing the status of each row took another 21% of the first. Step 2 removes both: seven fields whose
values repeat get a dictionary in each block, and a byte for each row. It also stopped parsing the
shipment runs of a block whose ids are not needed; I did not measure that separately.

Steps 3 and 4 do not touch the customer count, so those two columns show the noise, and step 3 is
within it. It stays because `std::_Hash_bytes` was 9% of the first profile, and its replacement 2% of a
later one. Step 4 is probably worth a fifth.

What step 2 costs, from `part_benchmark`, old and new side by side:

| | LZ4, before | after | Zstandard, before | after |
|---|---|---|---|---|
| bytes a row | 101.7 | 106.1 | 76.2 | 85.8 |
| encoding, ns a row | 323, 279, 233 | 288, 246, 187 | 634, 544, 444 | 524, 464, 347 |
| decoding and verifying, ns a row | 152, 139, 103 | 132, 133, 166 | 275, 251, 214 | 230, 273, 186 |
| three cold lookups, us, median of 24 | 46 | 47 | 103 | 95 |

A merge of 8 x 10,000 rows took 580, 445 and 462 ns a row before, and 525, 399 and 461 after. Insert
parts have the row layout, which did not change. The price is disk space: 4% with LZ4, and 13 to 15% with
Zstandard. A merge of 8 x 640,000 rows gives 74.9 bytes a row instead of 65.4.

**Both aims are missed.** The first is near, at 19 to 40 million rows a second. The second is at 37 to
90 million. In its profile, 55% is the copy from the page cache and the checksum of the whole block,
about 100 bytes for each one-byte code. That takes a checksum and a contiguous stream for each column,
which is a new format. `ColumnScanner` and `ColumnBatch` are the interface that it has to implement.

## Paging by time

A day's part has no time order, and most of its blocks span any given time, so block bounds prune
little in the middle of a day. A page then costs a pass over the part's times, and a whole scan is
quadratic. `BenchmarkScanPages` reads 300 consecutive pages of 100 rows from a million-row part:

| | LZ4, ms a page | Zstandard |
|---|---|---|
| A pass for each page | 15.6 | 14.7 |
| A pass keeps the next 131,072 positions | 1.2 | 2.2 |

The kept positions are cached for each part and filter. Parts are immutable, so nothing is ever
invalidated, and a miss costs only time; the cursor itself is just a row's key. What remains is one
block read for each row. A first page keeps nothing beyond itself, since most scans end there.
Through the CLI, a million events took 5.9 s as JSON, against 1.5 s by export.

Rejected by reasoning alone: an open iterator on the replica, which a failover or a merge would break,
and a time index in each part, which every merge would have to sort for.

## Sums

Compensated summation still depends on the order in its last bits, so replicas would disagree. A full
accumulator for all doubles takes over 250 bytes for each group. `ExactSum` adds the doubles from 2^-20
to 2^54 into one 128-bit integer, and allocates a big integer only for the others. It was 4% of the
first profile and 10% of a later one. The alternatives were not built.

## Interference

`benchmarks/cluster/dashboard_queries.py --shards 4 --preload-seconds 100 --refresh-seconds 1`: four
dashboards, each with three scans of 4 to 8 million rows and one page, every second. The figures are
medians of the one-second p99, in alternating periods without and with the queries.

| query threads | load average | ack p99, ms | lookup p99, ms |
|---|---|---|---|
| nice 10 | 47 to 117 | 25, 28 | 3.2, 5.6 |
| nice 10 | 80 | 30, 39 | 6.6, 13.7 |
| nice 10 | 140 | 50, 72 | 16, 32 |
| nice 19 | 140 | 54, 71 | 17, 31 |
| `SCHED_IDLE` | 140 | 57, 72 | 18, 43 |

The machine never had idle cores to spare, and 48 shards were not run. The least loaded run is within
the limit, and the others are at it. The three runs at 140 were simultaneous, with the threads' priority
set from outside. I expected a lower priority to help. It did not, and the mean lookup p99 of the busy
periods rose from 34 ms to 82 and 109. My guess, not verified, is that a starved thread holds an
allocator or queue lock that the event loop needs. Also, each node of a local cluster is its own
scheduler autogroup, so its nice values count only within it. The threads stay at nice 10.

## Cancellation and memory

An RPC handler outlives its caller, so the gateway sends a cancellation for each unfinished call, and
the deadline covers a lost one. A query that used 1.19 CPU seconds on four shards used 0.28, idle work
included, when its client left after 30 ms.

The gateway first charged a reply to its memory budget when it merged it, so replies that waited were
free. With 40 concurrent queries of nearly 100,000 groups, its peak RSS rose by 152 MB. Charging them on
arrival made that 126 MB, in a run that started from a lower RSS; the replicas rose by up to 90 MB. The
budgets are 48 MiB each, so allocator slack and unaccounted copies still about double them.
