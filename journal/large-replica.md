# A replica of 20 GB

## Problem

The largest measured replica had 3.3 GB in small parts, and a thread imitated the memory limit by evicting files.

## Method

`benchmarks/cluster/large_replica.py` generates 100 days of 5.8 million events in 200 parts of 100 MB, which takes two minutes.
Each node runs in a cgroup with 410 MB of memory and 3,000 read IOPS, and had up to 342 MB of page cache, or 1.7% of the data. All
nodes share one disk, and two of them share their files. Every answer is compared with the generated events.

## Results

One call on a quiet machine of 32 cores, at the commit "Read only the addressed blocks in an indexed query, and rewrite indexes
less". No request failed, and no answer was wrong.

| three runs | days that hold the shipment | disk reads |
|---|---|---|
| an old shipment | 7.2 | 6.6, 5.1, 5.4 |
| a recent one | 5.4 | 5.1, 3.6, 3.8 |
| an unknown one | | 0.9, 0.9, 0.9 |
| a resent old event | | 3.7, 3.4, 3.2 |

The reads are below the days because that run sampled only 12,000 shipments, of whose blocks the caches held up to a third. With
no block cached, an old shipment would take about 8.2. The sample is ten times as large now.

| 10,417 events/s, and | reads a second on a node | ack p99; worst 10 s p99; longest wait, ms | lookup p99, ms |
|---|---|---|---|
| the standard lookups, three runs of 12 s | 164 to 178 | 10 to 11; 10 to 12; 13 to 19 | 1.2 to 1.6 |
| 625 lookups a second of old shipments, three runs | 1,188 to 1,227 | 11 to 13; 11 to 13; 17 to 20 | 4.5 to 5.0 |
| those, while a replica seeds, one run of 120 s | 1,626 | 21; **54**; 87 | 8.6 |

The seed took 78 s, at 264 MB/s. Its longest wait is within the 250 ms of the target, but **its worst 10 s p99 is four times the
steady one, and the target is twice**. The cause is not established. The recipient writes 264 MB/s to the disk on which the others and
etcd sync, and builds two indexes from it; the cgroup also releases its reads only every 100 ms. `--iops` and `--no-indexes` would
tell these apart.

## 400 days

Only with 12 million events in 400 parts, on a busy machine, where 137 MB of memory soon held the sample. In the first of three runs, an
old shipment took 3.9 reads for 7.4 days, an unknown one 0.07, an order 4.0 and an unknown order 1.3. The directory had 0.98 bytes an
event. That shows no read for each day, but is no test of a cache of 1.3%.

## What failed

The backup went to a tmpfs, whose pages count as the writing node's memory, and that node stopped answering. The script now lifts the
limits first. So no backup or restore of this size has been measured. With 0.7 GB on a busy machine, in one run, a backup took
2.5 s, a second one copied nothing and reread 10 MB, and a restore attached 3.9 million events a second.

With release 3 and 350 MB of data, a node did not become ready within the script's limits of 155 MB before the run was stopped. The cause
was not examined. Its figures are from one run with an eviction thread instead, on 43 million events: 280, 200 and 140 reads for an old, a recent and an unknown
shipment, and 57 of 625 lookups a second at 3,000 IOPS, with an ack p99 of over 3 s.

The cores of an index under the standard load could not be told from the noise: the nodes of one shard took 17 and 19 CPU seconds
without one, and 19 and 30 with one, of which their background threads took 0.4 to 1.2.
