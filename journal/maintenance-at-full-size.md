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

Three more runs, at commit a1ae7135, had these longest waits:

| steady | roll | feed | backup | restore | index | purge |
|---|---|---|---|---|---|---|
| 415, 497, 424 | 948, 521, 696 | 536, 636, 606 | 514, 464, 515 | 536, 533, 268 | 596, 517, 164 | 517, 575, 235 |

They do not show the target. The steady phase itself had a p99 of 328 to 389 and saved
431,000 to 483,000 events/s, with at most 0.1 withheld cores, and lookups waited up to 21 s beside the feed. The last run recovered after its fourth phase, without a restart.
That machine may have been slower: on 14 of its CPUs, 4.0 had a longest wait of 27,300, 19,259 and 22,164, and 4.1 of 748, 758 and 627, with a lookup p50 of 5.4 to 11.8 s.
On a third machine, without a roll, the two commits then alternated under the standard load for 30 s: an ack p99 of 72, 41 and 38 before, and of 39, 36 and 36 after.
So the steady load has no regression, but a cluster that has been rolled was not compared then.

## A rolled cluster, before and after

Commits dac2ad72 and 716068fb then alternated on a fourth machine, three times each. One cluster ran all the phases below, in that order. The roll restarted it with its own binary instead of from 4.0, which
gives each process a session just the same. The last phase follows `local down` and `local up`, so it has the same data in one session. Every phase saved 498,000 events/s or more, on 14.9 to 16.9 cores, without a failure or a wrong answer.

| phase | commit | ack p50 | p99 | worst 10 s p99 | longest wait | withheld cores |
|---|---|---|---|---|---|---|
| steady, 15 s | dac2ad72 | 25, 25, 25 | 508, 43, 35 | 541, 48, 36 | 648, 103, 99 | 0.02, 0.04, 0 |
| | 716068fb | 25, 25, 25 | 60, 48, 50 | 76, 49, 52 | 120, 91, 76 | 0.08, 0.06, 0.04 |
| roll, the first 23 of 63 to 68 s | dac2ad72 | 25, 26, 25 | 130, 81, 65 | 283, 90, 92 | **359**, 152, 181 | 0, 0.07, 0 |
| | 716068fb | 26, 25, 26 | 98, 52, 86 | 113, 61, 101 | 153, 129, 152 | 0, 0.01, 0.03 |
| steady after it, 15 s | dac2ad72 | 34, 28, 33 | 78, 73, 71 | 82, 72, 73 | 98, 131, 112 | 0.24, 0.09, 0.37 |
| | 716068fb | 28, 32, 27 | 62, 78, 51 | 65, 78, 53 | 99, 119, 99 | 0.07, 0.18, 0.12 |
| purge of 5 to 6 s, in 25 s of load | dac2ad72 | 68, 38, 57 | 631, 680, 958 | **680, 729, 1,065** | **761, 773, 1,164** | 0.26, 0.03, 0.11 |
| the first 23 of 29 s | 716068fb | 47, 47, 37 | 174, 150, 158 | **203, 176, 184** | 239, 212, 237 | 0.05, 0.07, 0.10 |
| steady in one session, 12 s | dac2ad72 | 27, 25, 26 | 50, 39, 52 | 52, 40, 53 | 90, 54, 83 | 0.52, 0.06, 0.04 |
| | 716068fb | 27, 25, 27 | 55, 44, 70 | 57, 45, 76 | 77, 56, 113 | 0.07, 0.06, 0.01 |

A rolled cluster has no regression since dac2ad72. The roll adds 2 to 9 ms to the p50 of both commits, and saturated neither. That leaves the machine as the likely cause of the saturated runs,
although these runs did not start from 4.0. On a slower machine the roll's cost may have contributed.

The purge now meets the longest wait, but its worst 10 s p99 is 2.3 to 3.5 times that of the phase before it, where the target is 2. The feed, backup, restore and index were not repeated.
