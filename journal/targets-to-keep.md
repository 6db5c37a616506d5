# The targets to keep, on 4.1

## Problem

The fixes of 4.1 may have cost speed, and failures, restarts, seeding and cold history had only been measured on 4.0.

## Method

Release 4.0 (4a45256b) and 4.1 (716068fb) alternated on a virtual machine of 32 cores without other work. The last two sections are from a second such machine.
Each value in a cell is one run, times are in ms, and **bold figures miss their goal**. "Stolen" is the cores that the host withheld, averaged over the whole script.
The runs are much shorter than the 120 s that the targets ask for. No request failed and no answer was wrong.

Not measured: paused processes, the failure of a single process, two replicas of a shard restarting, and overload.

## 4 x 3

An independent driver ran the standard load for 20 s, and then a closed loop on 2 x 3 and two CPUs, in rounds of 4 million events.
The highest rate is `peak_write_rate.py --rates 2200000 --duration 10 --no-verify`, which every run sustained.

| | goal | 4.0 | 4.1 |
|---|---|---|---|
| Standard load: ack p99; none stolen | 10 | 9.0, 8.6, 9.2 | 9.0, 8.8, 8.1 |
| Its longest wait | | 17, 12, 12 | 16, 12, 11 |
| Its cores | | 1.40, 1.24, 1.33 | 1.45, 1.30, 1.19 |
| Highest rate: CPU seconds for a million events | 5.7 | 5.12, 5.37, 5.13 | 5.48, 4.91, 5.15 |
| Its ack p99 | | 49, 49, 53 | 57, 41, 42 |
| Stolen | | 0.01, 0.03, 0.03 | 0.32, 0.01, 0.04 |
| Closed loop: the third round's rate over the first's; none stolen | | 0.74, 0.81, 0.77 | 0.89, 0.74, 0.85 |

Three rounds take 30 s. They show that the releases are alike, but not whether the rate stays level.

## A rack fails and returns

An independent driver ran the standard load at 48 x 3 for 25 s. The appender's rack, with its coordinator and etcd member, was killed after 5 s and started after 12 s.
The driver sent to the other racks. All 15,010,000 acknowledged events of each run were stored.

| | goal | 4.0 | 4.1 |
|---|---|---|---|
| Longest wait at the kill | 500 | 406, 283, 324 | 293, 258, 268 |
| At the return | 500 | **1,028**, 251, 319 | 475, 291, 385 |
| Ack p99 | | 770, 186, 260 | 295, 198, 266 |
| Lookup p99 | | 198, 32, 45 | 130, 25, 51 |
| Retries | | 146, 0, 0 | 764, 0, 36 |
| Stolen | | 1.19, 0.41, 0.94 | 0.28, 0.13, 0.20 |

The host took more from every run of 4.0, so this shows no gain.

## Seeding

`seeding.py --steady-seconds 16 --duration 18 --closed-days 26` copied 3.3 GB.

| | goal | 4.0 | 4.1 |
|---|---|---|---|
| MB/s | 400 | **281**, 493, **279** | **285**, 401, 460 |
| Copied bytes over the final size | 1.15 | 0.999, 1.000, 1.000 | 0.999, 1.003, 1.001 |
| Merges of old parts in a minute | 50 | 81, 88, 71 | 77, 94, 83 |
| Donor lookup p99 | the next row | 2.21, 2.91, 2.17 | 2.08, 4.24, 2.20 |
| 1.25 times the steady one, plus 1 | | 4.60, 4.34, 3.99 | 4.03, 5.34, 4.00 |
| Stolen | | 0, 0.01, 0 | 0, 0.24, 0 |

In both releases a copy took either 7 to 8 s or 12 s. The slow ones had no stolen time, and their lookups were well within the limit. The cause was not examined.

## 40 nodes with 20,000 parts each restart

`rack_restart.py --cases rack coordinators`, without its idle restarts and without `--drop-caches`, so inodes stayed cached.
Each release ran only twice, because the parts and their index take over two minutes to prepare. No node halted.

| | goal | 4.0 | 4.1 |
|---|---|---|---|
| One rack: seconds until ready | 5 | 1.85, 1.15 | 1.07, 1.14 |
| Longest wait | | 1,185, 381 | 398, 452 |
| Lookup p99 | | 434, 21 | 79, 160 |
| Stolen during that load | | 3.65, 0.04 | 0.49, 0.08 |
| With all coordinators: seconds until ready | 15 | 3.07, 3.13 | 2.75, 3.14 |
| Longest wait | | 5,278, 1,701 | 1,963, 1,440 |
| Lookup p99 | | 3,244, 307 | 1,294, 672 |
| Stolen during that load | | 7.29, 0.06 | 1.67, 0.04 |

In the quiet pair, the lookup p99 of 4.1 is the higher one in both cases. One pair cannot tell that from noise.

## Cold history

An independent driver stored 43.2 million events over 100 days, 1.55 GB on one shard, and limited the page cache to 1.3%. Shipments live a week, so the goal is about 10 or 11 reads
for a timeline. The driver does not count each shipment's days.

| disk reads for each shipment or event | 4.0 | 4.1 |
|---|---|---|
| Timeline: old | 9.5, 9.1, 9.0 | 9.2, 8.9, 8.7 |
| Recent | 9.9, 10.0, 9.8 | 9.9, 10.8, 10.1 |
| Unknown | 0, 0, 0 | 0.03, 0, 0.03 |
| Latest event of one old shipment | 1.02, 1.03, 0.99 | 1.03, 1.01, 1.05 |
| Of 100 old ones in one request | 1.00, 1.00, 1.00 | 1.59, 1.35, 1.79 |
| Of 100 unknown ones | 0, 0, 0 | 0.33, 0.64, 0.05 |
| A late event | 0.90, 0.92, 0.86 | 0.84, 0.88, 0.94 |
| A resent old event | 3.87, 3.87, 3.81 | 3.88, 3.73, 3.81 |
| Stolen | 0.14, 0, 0 | 0.02, 0, 0 |

With 3,000 IOPS for each node, all 625 lookups a second were answered for 10 s, with a p99 of 2.8, 2.2 and 2.2 on 4.0, and 2.8, 2.1 and 2.0 on 4.1. Those lookups ask for the load's own new shipments, and needed under 30 reads a second.

**The requests for 100 shipments read more on 4.1 in every run.** Each figure is one request, and counts the reads of all three nodes. The cause is unknown. A hedge to a second replica would explain it,
including reads that outlast the first request and count for the next, but that was not checked.
