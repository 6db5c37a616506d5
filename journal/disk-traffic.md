# Disk traffic and the tail of a sync

## Problem

At 48 x 3, 500,000 events/s are about 75 MB/s of encoded rows, but the disk took about 570 MB/s. A
batch waits for its slowest shard, and every segment sync and etcd's log share one virtio queue, so
any request that holds up that queue reaches the p99.

## Where the requests come from

A trace of `block_bio_queue` for 16 s, on 8 shards under the standard load, multiplied by six. One
run each, on a busy machine, which lowered the commit rate. The first column already has paced
writeback and removal, which split requests but leave the bytes alone.

| source | insert merges every second | every 4 s |
|---|---|---|
| segment records, padding included | 240 MB/s | 241 MB/s |
| inode blocks of segment syncs | 11 MB/s | 12 MB/s |
| merge outputs, on three replicas | 342 MB/s | 224 MB/s |
| flushes for part files, directories and recycled segments | 409/s | 175/s |
| their inode, bitmap and directory blocks | 914/s | 377/s |
| zero-filling and journal snapshots | 0 | under 1 MB/s |
| discards | 192 MB/s | 86 MB/s |

So the bytes are three copies of three or four versions of each row. Padding is about 2 KiB of a 20
KiB record, so a smaller alignment was not tried. etcd wrote 6 MB/s at 48 shards.

I expected journal commits to matter. This ext4 has no journal, with two other consequences:

- A segment sync is three requests in series: the data, the inode block with the new modification
  time, and a flush. With 85 commits a second on each shard, the disk took 31,000 writes a second.
  `fdatasync` on another, clean file would flush the disk without the inode block, but no interface
  promises that, so it was not built. Only fewer syncs reduce this.
- `unlink` discards the blocks at once, and the disk serves nothing else meanwhile.

## What delays a sync

144 threads each wrote and synced 20 KiB every 12 ms on an idle machine. Each disturbance handled
216 MB in a second, three times in turn, for about 36,000 samples.

| disturbance | p99, ms | p99.9 | longest |
|---|---|---|---|
| none | 6.5 | 7.2 | 9.5 |
| 36 files of 6 MB, synced every 4 MiB | 10.5 | 14.3 | 19.6 |
| the same with writeback every 512 KiB | 7.9 | 10.3 | 15.3 |
| 3 files of 72 MB, synced every 4 MiB | 8.7 | 9.9 | 13.0 |
| the same with writeback every 512 KiB | 6.9 | 8.0 | 9.5 |
| unlinking the 72 MB files | 15.8 | 33.1 | 35.8 |
| truncating them by 1 MiB every 2 ms | 7.1 | 7.9 | 9.4 |
| unlinking the 6 MB files | 6.9 | 8.8 | 9.8 |
| truncating them by 1 MiB every 2 ms | 10.2 | 14.8 | 24.7 |

The last line is the wrong way round, and I do not know why. So the comparison was repeated in a
real 48 x 3 cluster under the standard load, alone on the machine. A temporary build changed its
behaviour every two seconds, seven times round in one run, while another process timed its own
syncs: about 5,400 for each line. The largest removals were of eight 5 MB files.

| variant | p99, ms | p99.9 | longest |
|---|---|---|---|
| neither change | 9.8 | 17.8 | 35.3 |
| paced writeback | 7.1 | 14.6 | 26.4 |
| and truncation in steps of 4 MiB | 6.3 | 14.0 | 14.9 |
| and truncation in steps of 1 MiB (chosen) | 6.5 | 10.5 | 15.2 |
| paced writeback, and no file is ever freed | 5.6 | 9.2 | 17.1 |

The last line estimates what reusing files could gain: about 1 ms. That is too little for a pool of
files, so it was not built.

A file is truncated only after its removal is durable, so a crash never leaves a short part. It is
not truncated if it has another link or another open handle, such as a backup's.

## Segments

These were reasoned, and are covered by tests, but were not timed.

- Two spares were too few once a merge frees several segments at a time: the surplus was removed,
  and zero-filled again a moment later. Up to 16 are now kept while they are used.
- A spare is zero-filled at twice the rate of the appends, not at the disk's speed.
- A restart recycles its intact segments, instead of removing them and zero-filling new ones.

## Large merges

`benchmarks/cluster/large_merges.py` runs merges of 800 MB back to back on one shard.

One run of 9 s for each line, alone on the machine. One merge committed in each run with merges.

| variant | ack p99, ms | longest ack | lookup p99 | longest lookup |
|---|---|---|---|---|
| merges, no pacing | 43.5 | 79 | 2.0 | 22 |
| no merges, no pacing | 16.1 | 52 | 0.9 | 2 |
| merges, paced writeback and removal | 14.6 | 31 | 1.5 | 17 |
| no merges, paced | 13.1 | 17 | 0.9 | 3 |

A merge still makes a few lookups slow. My guess, not checked, is the first reads of its outputs.

## A slow disk on one replica

`benchmarks/cluster/slow_disk.py` gives one replica 200 ms flushes and 2 MB/s. Two syncs suffice, so
acknowledgements did not wait for that disk even at first. Merges did. The replica counted as
degraded only while a fetch was overdue, so it kept returning as the merger or the checker: with the
merger's disk slow, four merges failed in a minute.

A replica is now also degraded when it has not synced a part 200 ms after the commit. The commit
proves that two others have, so the measure is relative, and a slow disk that all three share does
not make the roles rotate. A merger also stops waiting for a checker that becomes degraded. In 92 s
with the merger's disk slow, no merge failed, the longest acknowledgement took 57 ms, and the node's
RSS peaked at 182 MiB (one run, at a load average of about 80).

With 2 s flushes, 0.2 MB/s and four times the load, a follower reached the store's limit of 128 MiB,
at an RSS of 228 MiB. No request failed. Latency rose from then on, but so did the machine's load, so
the cause is not established. Such a replica no longer fetches insert parts that it would refuse.

The first version counted the 200 ms from the commit also for a part that was fetched later, and so
blamed the disks of healthy nodes after each restart.

## A rack that restarts on the shared disk

At 48 x 3 under the full load, the longest wait of all node faults came not from a failure but from
the restart of 48 nodes: 572 and 870 ms in two runs. A quarter of the machine was idle meanwhile. In
that second the disk read 700 MB and wrote as much again, and an append took 100 ms.

Each node read its segments, and rewrote those with records, 4 MiB at a time. So 200 MB could be ahead
of one of etcd's syncs. It now uses direct requests of 128 KiB, one at a time.

| worst one-second ack p99 of a restart, ms | |
|---|---|
| before | 819, 548, 623, 442 |
| with [shared ticks](group-commit.md#shared-ticks) | 373 |
| and small requests | 130, 320, 266, 344 |

These were not alternating runs. The restarted nodes also zero 800 MB of new huge pages, which took
8% of the machine; that was left alone.

## Open: slow writes from the 80th second of the node faults

Two of eight runs of `node_faults.py --shards 48` had longest waits of 1,140 and 645 ms on a quiet host.
In both, the one-second ack p99 was erratic from about second 78 to about second 110, also between the
faults, and the lookup p99 of the run was normal. That interval begins when the second paused node
resumes, and after about 45 GB of disk writes. After the first run I blamed the host's disk, but the
same interval twice is no coincidence. The candidates are a state that the pause leaves in that shard,
and a limit of the virtual disk. No logs were kept; `--log-dir` and the result's `machine` samples would
tell them apart.

The eighth run, on another machine, kept both but did not show the interval. Its longest wait, 505 ms,
came when the rack was paused; that second had a p99 of 311 to 368 ms in the four runs within the bound.
