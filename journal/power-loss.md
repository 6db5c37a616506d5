# Testing real power loss

## Problem

An acknowledgement promises that an event survives a power loss on every machine at once. SIGKILL
keeps the page cache, so the process-fault tests pass with no sync at all. The simulator drops
unsynced data, but only as its own model of a file system defines it, and it does not run etcd.

Segments are written with `O_DIRECT`, so the harness must also lose writes that have already left
the page cache.

## Options

Only the last one was built. The reasons against the others are reasoning, not measurements.

| option | drawback |
|---|---|
| The ext4 shutdown ioctl without a log flush | A completed direct write has reached the backing file, and an overwrite of a preallocated segment needs no journal commit. The test would pass without the segment sync. |
| The same, with buffered segment I/O | It tests an I/O mode that is not shipped, and needs a switch in production code. |
| An `LD_PRELOAD` undo log | It is another model of the file system, and does not see etcd's system calls, because Go makes them directly. |
| `dm-log-writes`, `dm-flakey`, NBD | The development kernel offers no device for any of them. |
| A FUSE file with a write cache, under a loop device | Needs root and libfuse. |

The loop driver turns a flush request into an `fsync` of its backing file. `waybill_volatile_disk`
(about 150 lines) keeps each written sector in memory, and copies the sectors to the image only at
such an `fsync`. Above it are the real block layer, ext4, etcd and the shipped binary.

The first design had a control channel with the states "cut", "drain" and "restore". Killing the
process does the same with no code: its memory is the cache, one process serves all six disks, a
flush in progress is torn, and every later request fails with EIO. Nothing can be acknowledged on
the basis of a write after the cut, so the test does not depend on the timing of its signals, and it
needs no shutdown ioctl.

A cache that loses everything never tears a write. In two rounds of three, each written sector
therefore also reaches the image at once with probability 0.5 or 0.9.

## Scenario

One shard under the recorded load. The 20 cuts follow an acknowledgement (6), a new part file (4), a
merge commit (4), the recycling or removal of a segment (2), the removal of a merge input (2) or a
random delay (2). Five are followed by another cut during start-up. After each, the cluster must
become healthy unaided and export each acknowledged event once. The history checker runs at the end.

With a sync removed, the commit survives in etcd but the part is on no replica. The shard then
correctly refuses to answer, which a plain wait would report as a timeout, like any other hang. The
test instead looks for a committed part that all three replicas lack, and then for an acknowledged
event that cannot be read.

## Results

Measured on a 32-core machine with a load average of 40 to 140, so the durations are upper bounds.

| binary | result | duration |
|---|---|---|
| unchanged | 25 cuts, 28,483 stored events, no loss, no violation | 70 s |
| without the segment sync | lost an acknowledged event | 7 s |
| without the syncs of merge outputs and fetched parts | lost an acknowledged event | 9 s |

The test found no bug in the product. A separate test of the harness shows that an unsynced direct
overwrite is readable before the cut and gone after it.

## Limits

- There is no variant without a directory sync. On ext4 any journal commit also persists earlier
  renames, so such a variant should rarely fail (not measured). The simulator loses directory
  entries individually, and covers it.
- Sectors of 4,096 bytes are atomic, and the disk honors flushes.
