# Backfills, resent events and long timelines

## Problem

The duplicate check reads a block for each resent event, and probes every part of mixed days for each
late one. Reading the code suggested three cliffs, and `benchmarks/cluster/data_cliffs.py` confirmed
them:

1. Within a shipment's rows of one time, the index cannot tell blocks apart. A page or a duplicate
   check decoded all of them, partly on the event loop.
2. The event loop checked up to 2,000 rows against a part before it looked at the clock.
3. Backfills and live batches shared two job slots and one limit on waiting bytes.

## Changes

- Reads bisect such entries by their first rows. A page of 1,000 from a million rows of one time takes
  0.24 to 0.27 ms in `query_benchmark`, against 14.9 ms in `timeline-merge.md`. Storing a tie breaker in
  each index entry would also work, but would enlarge every index for a rare case.
- The filters give an estimate of the rows that have to be read. Above a quarter of the batch (at least
  8, at most 64), the batch is a backfill. It is never read on the event loop, and has its own two slots,
  threads and 8 MiB queue, which the limit for other writes does not count.
- A check reports progress after 64 rows, not after each part, so that a large cold batch does not look
  like a stalled disk and move the writer.

The backfill threads have normal priority. At a low one, a busy machine could starve them into the stall
detection (reasoning, not measured).

## Measurements

2 x 3 with the standard load for 8 s, after 600,000 unusual events; 16 clients send more in a closed
loop. Three cases ran at a time on an otherwise idle machine, and shared its disk. One run each. The
later binary also has 20 minutes of unrelated changes, which the first row shows.

| case | unusual events/s | standard ack p99, ms | standard lookup p99, ms |
|---|---|---|---|
| none | | 24, then 12 | 1.1, then 0.9 |
| one shipment, one time | 5,000, then 192,000 | 6,357, then 50 | 2,032, then 2.6 |
| resent in random order | 315,000, then 399,000 | 43, then 14 | 23.6, then 2.2 |
| dated up to a year ahead | 297,000, then 408,000 | 67, then 28 | 14.2, then 1.8 |
| spread over 90 past days | 294,000, then 364,000 | 36, then 26 | 11.4, then 2.2 |
| one shipment, distinct times | 339,000, then 481,000 | 39, then 24 | 9.9, then 2.3 |

A page of 100 from the middle of the equal times took 20.8 ms, then 0.8 ms. With distinct times it was
never slow: 0.4 and 0.6 ms.

These changes alone, one run each at a load average of about 70:

| case | standard ack p99, ms | standard lookup p99, ms |
|---|---|---|
| none | 40, then 23 | 4.2, then 3.6 |
| resent | 174, then 16 | 82, then 3.5 |
| future-dated | 78, then 59 | 18, then 10 |
| past days | 122, then 69 | 47, then 12 |
| distinct times | 96, then 113 | 32, then 9 |

The isolation is not complete. A flood of new rows, at 10 to 20 times the standard rate, still doubles
the others' ack p99, and quadruples it if all go to one shard with one time. My guess is that the rows share the
commit chain and the disk, and make each part larger; I did not separate the two.

## Data larger than the caches

No memory cgroup was used. `--cold` gives each node a part cache of 1 MiB, and evicts its files from the
page cache twice a second. One run each, after a million unusual events, the three at the same time:

| case | unusual events/s | standard ack p99, ms | standard lookup p99, ms |
|---|---|---|---|
| none | | 20 | 2.2 |
| spread over 90 past days | 322,000 | 21 | 6.8 |
| resent | 382,000 | 19 | 3.6 |

This is a mild test: the data is small enough that read-ahead restores much of it between evictions,
and the host may cache the virtual disk. With 2.5 TB, a lookup without a time range would read a filter
page for each day whose filters are not cached, one after the other. That is not measured.
