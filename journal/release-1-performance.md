# Performance of release 1

Unless a section says otherwise, every process and the load generator ran on one virtual machine: 32
AMD EPYC vCPUs, 128 GiB, one ext4 virtual disk, loopback, Debian 12. The standard load is 10,417
events/s and 625 lookups/s for each shard, in batches of 1,000 ([load generator](../docs/bench.md)). Latency
counts from the scheduled send time, and includes retries. Cores count nodes, coordinators and etcd.
Times are in milliseconds unless marked. Each value in a cell is one run.

No run had a wrong answer, and only those marked had a request that failed for good. The scripts are
in `benchmarks/cluster`. The host had other tenants, and a dagger marks a run in which they took 40
core-seconds or more. [Sizing](../docs/sizing.md) extrapolates these figures to full-size clusters.

## Steady load

| cluster | ack p99 | worst 10 s p99 | longest wait | lookup p99 | cores | node memory, MiB |
|---|---|---|---|---|---|---|
| 48 x 3, 120 s, independent driver | 62†, 51, 54 | | 111†, 114, 129 | 5.2†, 2.7, 2.7 | 15.3†, 14.3, 14.4 | |
| 48 x 3, 60 s | 54, 60, 81† | 71, 78, 103† | 100, 122, 143† | 3.7, 3.4, 9.1† | 15.5, 15.2, 15.5† | 55 |
| the same with TLS and API keys | 94, 156, 101 | 154, 234, 191 | 212, 353, 253 | 45, 56, 42 | 18.3, 18.1, 18.3 | 60 |
| 4 x 3, 120 s | 13, 12, 13 | 14, 14, 14 | 18, 44, 21 | 1.7, 1.5, 1.6 | 1.4, 1.3, 1.3 | 73 |
| ClickHouse 18.16, 4 x 3, no fsync, 25 s | 167, 165, 161 | | 188, 183, 171 | 13, 13, 13 | 14.1, 13.7, 14.7 | about 435 |
| 4 x 3, 35 minutes, on 8 vCPUs | 19 | 62 | 84 | 2.3 | 2.1 | 114 |

The command is `steady_load.py [--shards 4] [--secure]`. The first row predates the metrics, the API
key checks and the block dictionaries. The TLS row is from a build with a cheaper record layer, so
today's cost is probably 2 to 4% of a node's CPU time higher (`journal/tls.md`).
ClickHouse ran on the same machine in turn with the row above
it, with quorum inserts. The long run included merges of over 800 MB, and etcd's database stayed at
4.7 MiB. At 48 x 3, a commit waits up to 20 ms for its tick, 8 ms for the shared disk and 8 ms for the
coordinator (`journal/group-commit.md`). That load leaves the machine little slack: three more busy
cores about double the p99.

## Faults and maintenance at 48 x 3

All under the standard load. The load generator sends nothing to a node that will be paused; a client
of a paused node waits for its own timeout.

| scenario | script | ack p99 | worst 10 s p99 | longest wait |
|---|---|---|---|---|
| Each replica of a shard, and then a rack, is killed, restarted and paused | `node_faults.py --shards 48` | 137, 128, 623, 1,130†, 154, 178, 320, 207 | 252, 248, 1,065, 1,589†, 299, 291, 557, 406 | 324, 337, **1,140**, **1,727**†, 346, 371, **645**, **505** |
| Coordinators and etcd members are killed, paused and replaced | `coordinator_faults.py --shards 48` | 713†, 93, 81 | 1,245†, 190, 186 | **1,439**†, 268, 260 |
| Two nodes are replaced and drained | `maintenance.py` | 141, 113, 139, 94 | 158, 127, 186, 101 | 225, 172, 250, 123 |
| A shard is split and merged again | | 1,327†, 86, 81, 369 | 1,573†, 113, 85, 385 | **2,878**†, 163, 138, **513** |
| A replica heals, and all are verified (one run) | | 119 | 199 | **259** |
| No fault, before that run | | 95 | 108 | 152 |

The goals for the longest wait are 500 ms, 1 s and, for maintenance, 250 ms, and **the bold runs miss
them**. The host took 80 to 366 core-seconds in the runs with a dagger, and 33 in the 15 s with the wait
of 513 ms. It does not explain the waits of 1,140, 645 and 505 ms (`journal/disk-traffic.md`).

## Queries, input and backups

| scenario | script | result |
|---|---|---|
| Four dashboards beside 48 x 3 | `dashboard_queries.py --duration 70` | The mean one-second p99 rises 1.1, 1.1 and 1.0 times for acknowledgements, and 1.0, 2.1 and 1.3 times for lookups. An aggregate over all events takes 0.5 to 0.9 s. |
| Count and average by status and hour | `query_benchmark` | 34 million rows/s on one core, in Zstandard parts (one run) |
| Count of one customer | | 61 million rows/s |
| A request of 1,000 events; of 150,000 | `input_formats.py --shards 2` | 11 to 14; 250 to 360, over all formats and encodings (one run) |
| `waybill ingest` of 900,000 events | | 0.9 to 1.2 s |
| A full backup under load | `backup.py` | 61 MB/s for each shard, with no change of the ack p99 (one run) |
| A restore, idle; under load | | 479,000; 188,000 events/s for each shard, at an ack p99 of 25 instead of 11 |

## Growing and shrinking at 4 x 3

`grow_and_shrink.py --duration 14 --preload-seconds 10`, on an earlier build, with replicas of up to about 80 MB. The
operations take up to 4 s of each phase.

| phase | worst 10 s ack p99 | longest wait | on a busy host: worst 10 s p99 | longest wait |
|---|---|---|---|---|
| steady | 12, 12, 12 | 18, 15, 15 | 14, 13, 17 | 23, 19, 20 |
| 12 to 18 nodes: 4 splits, 12 moves | 16, 16, 18 | 31, 24, 29 | 24, 23, 23 | 37, 40, 32 |
| drain 6 nodes | 13, 15, 13 | 17, 20, 22 | 50, 28, 18 | 61, 40, 24 |
| merge back to 4 shards | 12, 14, 12 | 15, 15, 18 | 18, 14, 18 | 22, 15, 24 |
| replace all 12 nodes | 20, 13, 14 | 34, 14, 18 | 19, 15, 79 | 33, 16, 95 |

After each phase, no node's rows were more than 5% from the mean, and no node's bytes more than 15%.

## Seeding

`seeding.py` adds a replica of 3.3 GB from a cold page cache, under load, while 52 to 62 merges a
minute replace old parts. The lookup figures are means of one-second p99 values on the donors.

| MB/s | bytes copied / final size | lookup p99 without, and with the seed | longest wait |
|---|---|---|---|
| 424, 434, 410 | 0.999 | 1.8, 1.5, 1.6; 2.6, 2.7, 2.9 | 16, 15, 19 |

Throttled until half of the parts were merged away meanwhile, it copied 1.08 to 1.11 times the final
size, and a donor used at most 57 MB of extra disk.

## Limits

| scenario | script | result |
|---|---|---|
| 48 x 3 at twice the load, 120 s | `steady_load.py --load-factor 2` | **Not sustained**: 914,000, 875,000 and 807,000 events/s, with queues of 11 to 29 s |
| 4 x 3, 1.5 million events/s offered for 60 s | `peak_write_rate.py --duration 60 --rates 1500000` | **Not sustained**: 1.13, 1.16 and 0.80† million, at 7.7, 7.2 and 10.7† CPU seconds for a million events and up to 329 MiB. In the last run, 16,700 batches timed out in the driver's queue, as did 4,815 in a run at 1.8 million. |
| ClickHouse, 600,000 events/s offered for 15 s | | Sustained, at a p99 of 387, 496 and 455, and 33 CPU seconds for a million events |
| 4 x 3, 4 million events/s offered by 2,000 clients | `cliffs.py --cases overload --duration 20` | The rate **falls** from 1.7 to about 0.5 million within 20 s. A refusal takes up to 445, 389 and 674†. |
| 20,000 parts a replica, against 200 | `part_count.py --duration 20` | lookup p99 1.2, 1.3, 1.4 against 1.4, 1.2, 1.2, and 2.9 against 1.6 in the first 10 s; ack p99 12, 13, 13 against 12, 13, 12 |
| 4 x 3 with 6.6 GB of data in a memory cgroup of 2 GiB | `steady_load.py --shards 4 --preload-seconds 800` | ack p99 64 and lookup p99 7.0, against 22 and 2.0 without the cap (one run, with the reclaim at its start) |
| 480 shards, 10 million entries, 1,440 simulated nodes | `coordinator_load.py --duration 260 --kill 60` | 36,000 to 43,000 of 48,000 commits/s, at a 10 s p99 of 20 to 27. A takeover took 63. etcd's database stayed at 1,075 MiB from second 70 on (one run, stopped after 240 s). |

`cliffs.py`, `data_cliffs.py`, `large_merges.py`, `slow_disk.py` and `cpu_starvation.py` run extreme
loads; `journal/` has their results.

## Restarting 40 nodes with 20,000 parts each

These are single runs of an earlier build, beside other work on the machine.
`rack_restart.py`: 40 x 3 under load, with small parts that span 98 days. The nodes are down for 5 s,
and their files' contents are evicted from the page cache.

| restarted | all ready, s | refused writes | ack p99 | longest wait |
|---|---|---|---|---|
| Nothing | | none | 336 | 589 |
| One rack | 2.1 | none | 1,131 | 1,362 |
| One rack and all coordinators | 8.4 | all, until a coordinator has loaded the log | 6,488 | 7,115 |
| Two replicas of each of 10 shards | 1.8 | those shards' only | 7,471 | 7,949 |

With `--drop-caches`, which also empties the inode and directory caches of the whole machine, the
three restarts were ready in 4.0, 13.8 and 2.6 s.

Every refused write succeeded on a retry. A restarted node made at most 18 coordinator requests, or 28
without its journal, which is no more than its heartbeats in that time. Peak memory was 123 MiB in a
node, 272 MiB in a coordinator and 914 MiB in an etcd member.
