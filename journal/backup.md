# Backup and restore

## Problem

A backup has to copy 48 shards of 2.5 TB while each of them commits a hundred times a second and
merges away old parts. At 100 MB/s a shard takes seven hours. The target is a network file system,
which can hang, fill up, or be absent on one machine while its mount point is still there.

**Every figure here was measured beside the builds and tests of other work, on the same 32 cores and
one virtual disk, at a load average of 50 to 150.** The threads that read and write backups, and those
that merge, have a low priority, so they suffer most from that. `benchmarks/cluster/backup.py` repeats
the main measurements.

## What is copied

These choices are reasoning, apart from the figures.

- **Parts, not an export.** A part is immutable and has a checksum chain, so a copy is incremental and
  verifiable without any further format. The price is that a merge makes the next backup copy those
  events again.
- **Follow the manifest, then pin the rest.** `seeding.md` measured what a pinned snapshot costs: 1.6
  times the bytes, and every replaced byte on the donor's disk. Following alone never yields one
  version, though. So the copy runs in rounds, as a live migration of memory does, and pins only what the
  last round leaves. If three rounds fail to halve the remainder, it pins that, so a rate below that of
  the merges costs disk space instead of running forever.
- **The version is older than the manifest.** A busy shard has about 500 insert parts. A file costs
  about 1 ms (20,000 tiny parts took 19.5 s, and 0.6 s when they were all present), and a sync on a
  disk that may be the data disk: 24,000 syncs for 48 shards. But the merged parts, together with the
  insert parts that are no newer than they are, hold exactly the events of an earlier version. The copy
  waits a few seconds until that version is past its start, and so usually copies no insert part.
- **Insert parts are copied in memory, not pinned.** A pinned one would hold its segment and count
  against the memory for new writes, so a hung target could stall ingest.

## The shared directory

The first plan was to resume a partial file under a fixed name, as seeding does. Reading that code
showed that two writers are unsafe: the slower one reopens the name to write its tail, after the faster
one has renamed it, and so publishes a file of the right size that is mostly a hole. The halves of a
split, or an old and a new attempt, are such writers. Each now has its own name, and an interrupted part
starts again.

`flock` on a directory cannot be relied on across the clients of a network file system, so backups and
deletions use lock files. A lock alone leaves one race: a commit checks its lock and hangs, the backup is
cancelled and its parts are pruned, and then the commit renames its descriptor. The commit therefore
stages the descriptor before the check, and a deletion empties `staging/` before it lists the backups.

A worker's closure is destroyed on the event loop, and closing a file on such a file system can block.
Objects with open files are therefore destroyed by one more job.

## Restore speed

The first version, "Back up to a shared directory, and restore into any cluster", always had four
batches of 256 KiB in flight and obeyed all of the pacer's signals. Into three idle shards it gave
124,000 and 142,000 events/s for each, close to the pacer's floor of 16 MiB/s: the restore's own syncs
are slow by the pacer's standard. I had expected the duplicate check to be the limit; it is about 8% of
the profile, and repeating a restore, which is nothing but that check, is three times as fast.

3 million events into one idle shard, one run for each figure:

| pacing | batch, in flight | thousand events/s | CPU seconds of the nodes | peak RSS, MiB |
|---|---|---|---|---|
| adaptive | 256 KiB, 4 | 274 | 13.6 | 85 |
| fixed at the ceiling | 256 KiB, 4 | 297 | 13.2 | 88 |
| | 1 MiB, 4 | 449 | 11.1 | 113 |
| | 256 KiB, 16 | 446 | 10.1 | 113 |
| | 1 MiB, 8 | 577, 570 | 9.6, 9.8 | 129 |
| adaptive, without the sync signal | 256 KiB, 4 | 281, 257 | 11.9, 12.3 | 94 |
| | 896 KiB, 8 | 411, 351 | 9.5, 11.2 | 120 |
| | 896 KiB, 12 | 402, 359 | 10.5, 11.3 | 148 |
| | 896 KiB, 16 | 413, 481 | 10.0, 11.0 | 166 |

With one shard the bytes in flight matter and the pacer hardly does; with three on one disk, both
changes together gave 272,000. A shard commits one part at a time, so its rate is the size of a group
over the duration of a commit, and more than one full group in flight mostly costs memory. The profile
is then flat, and 3.2 CPU seconds for a million events is less than ingest needs. 14.4 million events in
parts of 95 MB went in at about 560,000 a second, with no decline (896 KiB, 8).

The same settings hurt clients. One shard under the standard load, the median of the one-second ack p99
in ms, two runs each:

| batch, in flight | pacing | thousand events/s | before | during |
|---|---|---|---|---|
| 896 KiB, 8 | fixed at the ceiling | 300, 327 | 24, 29 | 93, 72 |
| 256 KiB, 4 | adaptive | 148, 160 | 28, 18 | 55, 32 |
| 256 KiB, 2 | adaptive | 146, 153 | 37, 20 | 34, 32 |

So there are two modes, and the writer chooses: its reply to a restore's batch says whether it had any
other write in the last second. The coordinator's traffic figures lag by seconds, and event times cannot
tell a recent backup from live writes.

With 48 shards on the one disk, at a load average of 145, full groups made the restore repeat 46% of
its events, which then counted as duplicates; in two quieter runs it was 1% and none, and single commits
took 1.2 s against a timeout of 2 s. A write that fails or takes 300 ms now also selects the small
batches. Two runs with that repeated nothing, and took 1.8 and 2.4 s against 3.2 and 2.3 s; the overload
of the first run did not recur, so its effect there is not measured.

Building parts for the target and adding them to its manifest would skip the insert parts and the first
merges. It was not built: it needs a second commit path and a second duplicate check.

A restore can outrun the merges of insert parts, and at 64 MiB of them a shard refuses every write. The
restore pauses at 32 MiB.

## Result

One run of `backup.py` with its defaults, while the load average fell from about 80 to 20. It backs up
6.5 million events of two shards under the standard load, and restores them into three. Rates are for
each shard, and include the wait for the insert merge and the pacer's ramp. A p99 is the median and the
maximum of the one-second values, in ms.

| phase | seconds | rate | ack p99 | lookup p99 |
|---|---|---|---|---|
| steady | | | 13, 17 | 1.1, 1.2 |
| full backup | 4.2 | 61 MB/s | 18, 30 | 1.2, 1.5 |
| incremental backup, 7 MB | 1.1 | | 29, 30 | 1.3, 1.5 |
| offline verification | 0.6 | 800 MB/s in all | | |
| restore, idle | 4.6 | 470,000 events/s | | |
| the same restore again | 1.7 | 1,290,000 events/s | | |
| steady | | | 18, 23 | 1.0, 2.8 |
| restore, under load | 11.6 | 188,000 events/s | 26, 45 | 1.8, 8.3 |

An idle shard of 1.1 GiB was backed up in 5.5 s, and left one page of each copy in the page cache. With
the target frozen for 63 s under the standard load, no request failed or was retried; the first replica
gave up after 60 s, and the backup finished once the file system was thawed.

The simulator's backup tests passed 150 seeds each. Pinning at once failed the test for pins in 3 of 6
seeds. Omitting the insert parts and the visible ranges, together, failed 2 of 12 runs.
