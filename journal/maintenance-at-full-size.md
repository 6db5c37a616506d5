# Maintenance at 48 x 3

## Problem

The fixes in [background work](background-work.md) had been measured only on small clusters. The target is a longest wait of 250 ms,
and a worst 10 s p99 within twice the steady one. Times are in ms.

`benchmarks/cluster/background_work.py` ran three times at commit dac2ad72, on one machine of 32 cores, with phases of 30 s. The host withheld 1.15, 0.03 and 0.09 cores.
No request failed and no answer was wrong. The cluster had been rolled, so each process had a session of its own, in which a low priority has no effect.

| phase | worst 10 s p99 | longest wait | seconds |
|---|---|---|---|
| roll from 4.0 (its first 28 s) | 2,458, 127, 116 | 4,063, 229, 167 | 73, 68, 68 |
| steady | 598, 94, 65 | 625, 135, 100 | |
| eight consumers catch up | 377, 207, 401 | 496, 241, 476 | 26, 18, 22 |
| backup | 211, 64, 201 | 259, 89, 263 | 6, 7, 7 |
| restore of 5 million events | 479, 244, 307 | 537, 288, 343 | 4, 4, 4 |
| `index add` | 279, 172, 203 | 383, 215, 244 | 37, 32, 36 |
| `erase --wait` of 100 shipments | 721, 9,699, 1,393 | 791, **11,055**, **1,477** | 33, 32, 32 |

In one run on a cluster that had not been rolled, whose steady p99 is 35, the longest wait was 204 for the restore, 184 for the feed and 107 for the index. All three left 5 to 8 CPUs idle, and no write waited for the disk.

## The purge

Without an index it takes 4 to 6 s. In those seconds the mean wait of a disk write rose from 0 to between 6 and 36 ms, the bytes written fell, and more CPUs were idle than before: the disk itself stalled.
Later seconds with 600 MB/s had no wait, so the volume is not the cause. Every node replaces its parts and then its segments at the same moment, and this disk [serves nothing during a discard](disk-traffic.md).
Merges avoid that by [spreading the shards](merge-scheduling.md).

Each row has three runs. The first two rows alternated, and so did the last two.

| option | longest wait | seconds |
|---|---|---|
| Unchanged | 683, 7,925, 1,792 | 4 to 6 |
| A node preallocates a segment before it discards the used ones | 1,152, 712, 2,869 | 4 to 6 |
| **Nodes with writes start each stage 100 ms apart** | **155, 110, 133** | 31 |
| Both | 131, 166, 95 | 32 |

My first guess was that the appends extend new files after the discard, which makes each sync commit the file system's journal. They do, but preventing it gained nothing, alone or with the turns.
That code is in the commit "Keep appending to preallocated segments during a purge", and is reverted.

A pacer was not built: it reacts after a step, and here the first step of all nodes together is the stall. Separate machines do not need the turns, and pay up to 200 ms for each node. A node cannot tell whether its disk is shared.

## After the fixes

Three more runs, at commit a1ae7135, are in [the manual](../docs/performance.md#maintenance). They do not show the target. The steady phase itself had a p99 of 328 to 389 and saved
431,000 to 483,000 events/s, with at most 0.1 withheld cores, and lookups waited up to 21 s beside the feed. The last run recovered after its fourth phase, without a restart.
That machine may have been slower: on 14 of its CPUs, 4.0 had a longest wait of 27,300, 19,259 and 22,164, and 4.1 of 748, 758 and 627, with a lookup p50 of 5.4 to 11.8 s.
On a third machine, without a roll, the two commits then alternated under the standard load for 30 s: an ack p99 of 72, 41 and 38 before, and of 39, 36 and 36 after.
So the steady load has no regression, but a cluster that has been rolled was not compared.
