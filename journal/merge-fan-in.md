# Merge fan-in, and the first merge

## Problem

Each level of merges writes every row again on three replicas, and costs a merge, a row check and two
transfers. Fewer levels mean more parts for each lookup and duplicate check.

All runs below had one cluster for each variant, started together on a busy machine, so that they
shared its noise. Each was run once. `benchmarks/cluster/steady_load.py --node-setting` selects a
variant.

## The first merge

Two shards under the standard load for 60 s, in batches that give a shard 21 rows, as at 48 shards.

| `insert_merge_delay_ms` | merge writes, MB/s | merge threads, cores | event loops, cores | lookup p50, ms |
|---|---|---|---|---|
| 1000 | 16.3 | 0.049 | 0.548 | 1.37 |
| 2000 | 13.5 | 0.039 | 0.540 | 1.20 |
| 4000 | 9.3 | 0.042 | 0.550 | 1.27 |

I expected four times as many insert parts to show in the event loops. They did not, so a busy shard
waits four seconds. A longer delay would approach the 10 s after which parts are spilled. A shard with
less than 512 KiB waiting has little to save, and still merges every second.

Keeping first outputs only in memory was rejected without a measurement: a merged part needs two
synced holders like any other, and the longer delay saves the same level.

On separate machines with a 3 ms round trip, a shard levelled off at 160,000 events/s, with insert
parts waiting and the merge threads 25% busy. One merge at a time mostly waited for its peers. A
backlog now gets a second concurrent insert merge. Its gain has not been measured.

## Fan-in

One shard at 52,000 events/s and 2,500 lookups/s for 50 s, with a first merge every 200 ms, so that
2.6 million rows passed through several levels.

| `merge_fan_in` | merge bytes per event and replica | merge CPU, us per event | mean files | event loops, cores | lookup p50 / p99, ms |
|---|---|---|---|---|---|
| 4 | 383 | 3.5 | 17 | 0.630 | 0.316 / 1.98 |
| 8 | 290 | 2.4 | 17 | 0.621 | 0.318 / 1.86 |
| 16 | 230 | 1.8 | 22 | 0.627 | 0.324 / 1.92 |

Four is worse than eight in cost and no better for lookups. Sixteen wins on this load, by a quarter of
the merge CPU, which is about 0.3 cores at 48 x 3. But this load flatters it: a shipment lives for
seconds, so a further part costs one filter probe, and everything is cached. A real timeline has rows
in many of a day's parts, and reads a block of each, perhaps from the disk. Sixteen also doubles the
largest merge, and leaves no margin in the disk reserve. Those costs were not measured. The default
stays at eight, and sixteen is a setting for a cluster that is short of CPU or disk bandwidth.

## The budget

Calculated for one replica at 10,417 events/s, from the sizes in part-format.md. The first three
lines agree with the traces in disk-traffic.md.

| level | data of | rows merged | output | bytes per row |
|---|---|---|---|---|
| segment | 12 ms | | 20 KiB | 165 |
| 1 | 4 s | 42,000 | 5 MB, LZ4 | 120 |
| 2 | 32 s | 330,000 | 35 MB, LZ4 | 103 |
| 3 | 4 min | 2.7 million | 2 to 4 slices, Zstandard near 256 MiB | 65 to 100 |
| 4 | 34 min | 21 million | slices of 64 to 128 MiB, Zstandard | 65 |
| 5 | 4.5 h | 170 million | the same | 65 |
| the day has ended | 24 h | 900 million | the same | 65 |

A row reaches a full-size part after 450 to 490 bytes of writes. The later levels keep that size and
narrow the slices, so that a lookup probes fewer parts. In all a row costs 650 to 680 bytes on each
replica, ten times its final size: 7 MB/s for a node, and 1 GB/s for 144 nodes on one disk. With a
first merge every second it was about 150 bytes more.

## Sixteen for the first two tiers

A tier costs about 0.7 us for each row, with its check. The objections to sixteen concern parts that span hours: a
timeline reads more of them, and their merges are large. Parts of 4,096 to a million rows span at most 100 s of a busy
shard, so they now have twice the fan-in. By calculation, a row then passes parts of 42,000, 670,000, 10.7 million and
86 million rows, where it passed 42,000, 336,000, 2.7, 21 and 172 million: one tier less before the day ends, or 0.3 cores at
48 x 3. A lookup tests up to 16 more filters.
