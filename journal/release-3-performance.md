# The performance of releases 2 and 3

Unless a section says otherwise, every process and the load generator ran on one virtual machine: 32
AMD EPYC vCPUs, 128 GiB, one ext4 virtual disk, loopback, Debian 12. The standard load is 10,417
events/s and 625 lookups/s for each shard, in batches of 1,000 ([load generator](../docs/bench.md)). Latency
counts from the scheduled send time, and includes retries. Cores count nodes, coordinators and etcd.
Release 2 is commit f1f50db. Times are in milliseconds unless marked. Each value in a cell is one run.

No run had a wrong answer, and only one, described below, had requests that failed for good. The scripts are in `benchmarks/cluster`.
The host had other tenants, and a dagger marks a run in which they took 40 core-seconds or more.
[Sizing](../docs/sizing.md) extrapolates these figures to full-size clusters.

## Steady load

`steady_load.py --shards 48 --duration 120` ran on the 32-vCPU machine, alternately with release 2 and with
commit f5427cc of release 3. Every run sustained 500,000 events/s without a failed request. The check of
every answer, and of a final export of 75 million events, found no error.

| release | ack p99 | longest wait | lookup p99 | cores | node MiB | core-seconds taken by the host |
|---|---|---|---|---|---|---|
| 3 | 68, 295†, 63 | 121, 752†, 127 | 10.1, 24.1†, 10.5 | 17.6, 17.6†, 17.5 | 64, 62†, 64 | 21, 82†, 23 |
| 2 | 46, 778†, 1,311† | 129, 1,408†, 2,009† | 3.6, 80.9†, 192.5† | 16.9, 17.3†, 17.9† | 62, 70†, 70† | 6, 105†, 346† |

Release 3 used a median of 17.6 cores against 17.3, which is within release 2's range. In the runs without
a dagger, **its ack p99 is about 20 ms higher, and its lookup p99 about 7 ms**, with 0.6 more cores. But
latency rises with the CPU time that the host takes, and it took more in those runs of release 3. So these
runs neither establish nor exclude a latency cost of its fixes.

In two earlier runs the host took 4,647 and 1,779 core-seconds, and **the cluster was overloaded**: 45,277
of 60,000 batches failed for good with commit 47fe0ea of release 3, and writes waited up to 25 s with
release 2 (`journal/one-machine-load.md`). This is the [known issue](../README.md#known-issues) of a starved
cluster.

For releases 1 and 2, an independent driver sent the load; `steady_load.py` and `peak_write_rate.py`
send the same rates. That driver reports no worst 10 s p99. Disk bytes are all writes of the machine.

| cluster | release | ack p50 | ack p99 | longest wait | lookup p99 | cores | node MiB | disk bytes for an event |
|---|---|---|---|---|---|---|---|---|
| 48 x 3, 120 s | 2 | 32, 32, 31 | 50, 49, 45 | 122, 129, 73 | 4.5, 4.0, 3.6 | 17.5, 17.4, 17.1 | 62 | 510, 529, 528 |
| | 1 | 37†, 31, 33 | 125†, 52, 57 | 214†, 129, 133 | 16.5†, 2.9, 3.4 | 16.2†, 14.9, 15.2 | 63 | 1,073†, 1,094, 1,092 |
| 4 x 3, 20 s | 2 | 9.5 | 12.4 | 14 | 1.7 | 1.7 | 52 | 569 |
| | 1 | 10.1 | 12.5 | 15 | 1.4 | 1.3 | 59 | 974 |
| 4 x 3, 1.5 million events/s, 30 s | 2 | 15 | 45 | 138 | 6.0 | 10.7 | 122 | 417 |
| the same; only 1.31 million acknowledged | 1 | 62 | 3,605 | 5,069 | 11.8 | 9.7 | 227 | 1,006 |

Release 2 writes half the bytes, but at 48 x 3 it needs **two more cores, and its lookup p99 is about
1 ms higher**. That load leaves one machine little spare CPU time. While the host took 4 to 6 cores,
release 2 had an ack p99 of 750 to 1,780, and release 1 of 160 to 210 (`journal/one-machine-load.md`).

At 1.5 million events/s, a million events take 7.1 CPU seconds. No higher rate was tried.

## Upgrades

`upgrade.py` starts from release 1 under the standard load. The goals are a longest wait of 250 ms,
and a worst 10 s p99 of twice the steady one; **the bold runs miss them**. At 4 x 3, each phase after
the first also runs a backup, a replica move and a split.

| cluster | phase | ack p99 | worst 10 s p99 | longest wait | worst 10 s lookup p99 |
|---|---|---|---|---|---|
| 4 x 3 | steady | 19 | 22 | 26 | 2.6 |
| | upgrade three processes; roll them back | 15; 14 | 16; 16 | 25; 20 | 2.1; 2.0 |
| | upgrade all; roll all back | 13; 16 | 13; 16 | 111; 21 | 2.0; 2.1 |
| | upgrade again; finalize | 15; 11 | 16; 12 | 111; 18 | 2.1; 2.0 |
| 48 x 3 | steady | 46, 65, 178† | 46, 70, 199† | 59, 97, 240† | 3.0, 6.3, 29† |
| | upgrade all and finalize, in 27 to 32 s | 84, 168, 447† | **113**, **209**, **508**† | 196, **269**, **693**† | **6.2**, **54**, **96**† |

The flags for 48 x 3 are `--shards 48 --no-rollback --no-maintenance --no-verify`. The host took 0, 34
and 129 core-seconds in those upgrades. Nine nodes start at a time, on the CPUs and the disk of all
others. Two more runs, with smaller batches and 166 and 239 core-seconds taken, waited up to 1.3 and 6 s.

## Maintenance and restarts

48 x 3 ran at 30% of the standard load, alternately with release 2 and with commit 789fdc5 of release 3.
The scripts were `maintenance.py` and `rack_restart.py --shards 48 --parts 500 --duration 20`, both with
`--load-factor 0.3`. The cells are the longest waits for an acknowledgement. The goal is 250 ms for
planned work, and 500 ms for a lost rack; **the bold run misses it**.

| phase | release 2 | release 3 |
|---|---|---|
| steady | 65, 48, 98 | 51, 123, 56 |
| heal a replica and verify | 89, 77, 70 | 89, 120, 126 |
| replace one node and drain another | 46, 49, 95 | 46, 42, 59 |
| split and merge | 55, 52, **307** | 53, 81, 206† |
| kill and restart a rack of 48 nodes | 131, 113, 118 | 118, 131, 163† |
| the same with all three coordinators | 1,264, 1,035, 1,053 | 1,187, 1,244, 1,947† |

No write can commit without a coordinator, so the last row has no goal: it includes their restart beside the
48 nodes. Those were ready after 1.1 to 1.3 s with release 2, and 1.3 to 1.8 s with release 3.

## Part formats

`part_lifecycle` stored 3 million events of the independent driver and merged them fully. Three copies
of it ran at the same time, each on one thread.

| format | bytes for an event | lookup, us | count and average by status and hour, million rows/s | count for one customer, million rows/s |
|---|---|---|---|---|
| 2 | 24.9 | 14, 14, 11 | 40, 37, 53 | 290, 272, 355 |
| 1 | 63.0 | 19, 16, 16 | 29, 30, 22 | 73, 66, 59 |

## Coordinator

`coordinator_load.py --duration 50 --kill 25` ran 480 shards, 10 million entries and 1,440 simulated
nodes, once. Each simulated shard has one commit in flight, and reached 74 to 79 of the offered 100 a
second, at a 10 s p99 of 21 to 25. The longest wait at the appender's kill was 149, and it restored
its state in 13 s. The appender used 1.7 cores and 3.3 GiB. etcd's database had reached 953 MiB and was
still growing; with release 1 it levelled off at 1,075 MiB after 70 s.

## Separate machines

48 x 3 ran on 144 virtual machines with 2 shared vCPUs each and three control hosts, on a tunnelled
network with a round trip of about 2 ms, without TLS. Eight independent drivers sent the standard load,
and percentiles are over all of them. They sent nothing to a node that would be slow, paused or cut off.
`journal/separate-machines.md` has the method and the causes of the longest waits.

| release, alternately for 120 s | ack p50 | ack p99 | worst 10 s p99 | longest wait | lookup p99 |
|---|---|---|---|---|---|
| 2 | 54, 57, 57 | 116, 94, 112 | 201, 109, 442 | 705, 181, 668 | 19, 17, 15 |
| 1 | 55, 87, 73 | 89, 136, 178 | 122, 156, 389 | 397, 207, 512 | 15, 18, 16 |

One run of each release had one slow machine at a time, for 11 to 13 s each. The percentiles count from
3 s after the start of the fault. The goal is 1.5 times the steady p99, and **packet loss misses it**.

| slow machine | ack p50 | ack p99 | longest wait | release 1: p50 | p99 | longest wait |
|---|---|---|---|---|---|---|
| none | 59 | 106 | 157 | 65 | 133 | 231 |
| a writer sends 60 ms late | 63 | 134 | 317 | 311 | 406 | 469 |
| a writer sends 20 ms late | 61 | 101 | 160 | 124 | 166 | 244 |
| a writer loses 3% of its packets | 63 | **239** | 297 | 70 | 183 | 277 |
| a writer has 20 Mbit/s | 61 | 95 | 150 | 61 | 116 | 1,532 |
| a writer's disk has 100 operations/s | 65 | 105 | 272 | 63 | 100 | 158 |
| the appender's host sends 60 ms late | 61 | 110 | 436 | 395 | 442 | 465 |

| failure, in one run of release 2 | longest wait |
|---|---|
| A rack is cut off, with the appender and etcd's leader | 498 |
| A writer loses power; another is paused | 326; 379 |
| The appender and etcd's leader are paused | 297 |

A rolling upgrade from release 1 restarted two nodes a second, then the control hosts, and finalized. On
six drivers, the longest wait was 261, and the worst 10 s p99 was 193 against 109 before. Of the other two,
one was short of CPU time throughout (666), and one stalled alone once (832).

## Measured only on release 1

`journal/release-1-performance.md` has each run, and further scenarios.

| scenario | script | result |
|---|---|---|
| 48 x 3 with TLS and API keys | `steady_load.py --secure` | ack p99 94 to 156, lookup p99 42 to 56, 18 cores |
| 48 x 3 at twice the load | `steady_load.py --load-factor 2` | **Not sustained**: 807,000 to 914,000 events/s |
| Nodes and a rack are killed and paused, 48 x 3 | `node_faults.py --shards 48` | longest wait 324 to **1,727**† |
| Coordinators and etcd members fail, 48 x 3 | `coordinator_faults.py --shards 48` | longest wait 260 to **1,439**† |
| Replacements, drains, a split, a merge and a repair, 48 x 3 at the full load | `maintenance.py` | longest wait 123 to **2,878**† |
| Seeding 3.3 GB under load | `seeding.py` | 410 to 434 MB/s, each byte copied once |
| A backup; a restore into an idle cluster | `backup.py` | 61 MB/s; 479,000 events/s, for each shard |
| 40 nodes with 20,000 parts each restart with cold caches | `rack_restart.py --drop-caches` | ready in 4.0 s, or 13.8 s with the coordinators |
| ClickHouse 18.16 at 4 x 3, quorum inserts without fsync | | ack p99 161 to 167, longest wait 171 to 188, 14 cores |
