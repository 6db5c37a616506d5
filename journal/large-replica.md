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

The seed took 78 s, at 264 MB/s. Its longest wait is within the 250 ms of the target, but its worst 10 s p99 is four times the
steady one, and the target is twice. [That is traced below](#the-seed).

A later run, at "Pace index builds with the transfers", had the larger sample: 8.0 reads for an old shipment of 7.3 days, 5.6 for a recent
one of 5.1, 0.94 for an unknown one and 3.8 for a resend. Its directory took about 200 s, and 183 CPU seconds on each node.

## The seed

All runs had 20 GB, the limits above, 625 old lookups a second and a quiet machine, and only the directory. No request failed, and no lookup was wrong.

| the nodes' disk | MB/s | worst 10 s ack p99, steady and seeding | longest wait | lookup p99, steady and seeding |
|---|---|---|---|---|
| the machine's one virtual disk | 231 | 10; **143** | 215 | 4.7; 267 |
| the same, and then a recipient in a tmpfs | 320 | **150** | 202 | 661 |
| **a loop device in memory, two runs** | 619, 683 | 9, 10; **12, 12** | 21, 17 | 4.4, 4.4; 4.9, 5.3 |

So the seed is within the target if the disk delivers its 3,000 IOPS to each node, and misses it on the shared virtual disk. There the one-second p99 stayed at
about 15 ms for 30 s, and then rose. It remained at 16 to 38 ms after the seeds had ended, and the disk's mean write wait had risen from 0.1 to up to 1.1 ms.
Of 249 slow commits, 227 had waited longest for the coordinator, whose etcd syncs to that disk, and none for a duplicate check.

Why the disk slows down is not established. My guess was that the host's cache overflows after about 50 GB of writes. A probe on another machine saw no
change up to 45 GB. The runs in memory also had the pacer's new increment, so the table does not separate the two. But the old pacer had kept the target on such a
device too: 652 and 593 MB/s for 5.3 GB, with a worst 10 s p99 of 20 and 13 ms, against 22 and 15 without a seed.

Two changes were made. The recipient's index builds [now yield](field-indexes.md#pacing-a-build), which the first row already has, so they were not the cause. And
the pacer [returns more slowly to a limit](seeding.md#an-increment-that-follows-the-congestion), which has not run on the virtual disk at this size.

`index add` beside those lookups, in memory, gave a worst 10 s p99 of 12 ms and a longest wait of 19.

## 400 days

200 million events in 400 parts, 7.3 GB, on a machine at a load average of 60 to 80. The page cache held 117 to 126 MB, or 1.7%. Release 3 had 60
million events and 129 MB of page cache, which is 5.4% and holds most of its filters. No answer was wrong.

| disk reads | days that hold it | three runs | release 3, one run |
|---|---|---|---|
| an old shipment | 7.4 | 8.3, 8.4, 8.4 | 30 |
| a recent one | 5.0 | 6.0, 6.1, 5.8 | 13.5 |
| an unknown one | | 1.2, 1.2, 1.4 | 3.5 |
| a resent old event | 1 | 4.7, 4.3, 4.2 | 2.8 |
| an order number | 7.4 | 9.4, 10.1, 10.4 | 17,800 |
| an unknown order number | | 2.7, 1.1, 1.1 | 17,750 |
| the p99 of those two queries, ms | | 11 to 24 | 7,800 |
| reads a second on a node: the standard load; 625 old lookups a second | | 180 to 208; 1,770 to 1,829 | 657; 2,243 |
| old lookups that failed in 10 s | | none | 1,388 |

So four times the days cost about 0.3 reads. The ack p99 was 25, 28 and 22 ms under the standard load at 3,000 IOPS (release 3: 205), and 51, 85 and
37 with old lookups (631). Those times follow the machine's other work, and were not repeated on a quiet one.

## Restore and backup

Seven days of 5.8 million events in parts of 100 MB, 1.4 GB, in turns with release 3 on a machine at a load average of 80 to 160. Release 3's restores were
cancelled after 20 s. On a quiet machine it had reached 0.48 million events a second, a ninth of these.

| three runs | release 3 | now |
|---|---|---|
| restore, million events a second | 0.05, 0.05, 0.05 | 4.6, 4.4, 3.7 |
| first backup, s | 5.4, 5.4, 5.4 | 4.6, 4.7, 4.6 |
| second backup, s | 3.4, 3.5, 3.9 | 0.4, 0.4, 0.5; it copied and reread nothing |

## Restarting with the directory

`rack_restart.py` at 40 x 3, with 20,000 parts and a complete directory on each node, at a quarter of the load and a load average of about 100. The files'
contents were evicted, but **the disk was a loop device in memory**, and the inodes stayed cached.

| seconds until all 40 nodes were ready | one rack | with all coordinators |
|---|---|---|
| at first, at half of the load | 13.7, 12.1, 13.7 | 15.7 |
| after the fix | 3.9, 3.9 | 3.9 |

The nodes had always caught up 2 to 3 s after their start. But `local start` first checked the mode of all 2.4 million files, for 10 s. It now skips a
directory that is restricted, as a node does. No request failed and no node halted. A further run filled the device, and ended without a result.

## What failed

A backup to a tmpfs counts as the writing node's memory, and that node stopped answering. The script now lifts the limits first.

With release 3 and 350 MB of data, a node did not become ready within the script's limits of 155 MB before the run was stopped. The cause
was not examined. Its figures are from one run with an eviction thread instead, on 43 million events: 280, 200 and 140 reads for an old, a recent and an unknown
shipment, and 57 of 625 lookups a second at 3,000 IOPS, with an ack p99 of over 3 s.
