# Segments

## Problem

Every acknowledgement waits for a sync on two nodes. Each node writes about 100 parts a second of
about 10 KiB, and 144 nodes share one disk: 14,400 syncs a second. A batch waits for its slowest
shard, so rare slow syncs decide the p99. A file per part, or an append that extends a file, makes
each sync commit the file system's journal, which all the nodes share.

## The write call

12 KiB overwrites of already written blocks, 100 a second per writer, on a 32-core virtual machine.
Each figure is from one run of 3 s.

| call | 144 writers, p50 / p99 ms | system CPU per write | 12 writers, p50 / p99 ms |
|---|---|---|---|
| `O_DIRECT` + `fdatasync` | 1.70 / 3.70 | 167 us | 0.23 / 0.59 |
| `O_DIRECT` with `O_DSYNC` | 1.68 / 3.54 | 152 us | 0.26 / 0.57 |
| the same through io_uring | 0.98 / 2.46 | 88 us | 0.42 / 0.69 |
| buffered + `fdatasync` | 1.48 / 3.66 | 241 us | 0.36 / 0.63 |

The disk saturated at 24,300 writes a second, so the standard load uses 59% of it.

We chose `O_DIRECT` + `fdatasync`. Buffered writes cost 44% more CPU for the same p99. `O_DSYNC` is
within what one run can resolve, and a separate sync call keeps a failed write (recoverable) apart
from a failed sync (fatal), and can be removed by a mutation test. io_uring was the best at 144
writers, by 1.2 ms at p99 and, by multiplication, about 1.1 cores, and the worst at 12. It needs an
asynchronous file interface in the runtime and the simulator, and was built later; see
[sync submission](sync-submission.md).

## Preallocation

`storage_benchmark`, one writer, 2,000 records of 12 KiB. Compilers kept the machine at a load
average of 25 to 88, so the latencies mostly measure the scheduler, and only the CPU column is
consistent. In three earlier runs every p50 was 3.9 to 4.0 ms and every p99 8.6 to 11.1 ms.

| case | p50 ms, three runs | p99 ms | CPU of the calling thread, us |
|---|---|---|---|
| extending a file | 1.85, 3.35, 0.39 | 7.40, 8.64, 1.52 | 192, 229, 128 |
| overwriting a zero-filled file | 0.33, 0.99, 0.26 | 6.70, 7.18, 0.87 | 93, 124, 63 |
| `AddPart` to durable, with recycling | 3.23, 2.15, 0.27 | 7.94, 7.84, 0.94 | not comparable |

So segments are zero-filled ahead of need, and recycled, which avoids writing every block twice. An
append never waits for a spare: it extends a new file, and moves to a spare as soon as one exists.

## Decisions by reasoning, not measured

- **The generation is in the file name.** In a header block, recycling would overwrite the one block
  on which all records depend, and damage to it would hide which records are live. A rename is
  atomic. Its cost is one directory sync per node every 3.4 s, off the critical path.
- **The generation is random, and the header checksum includes the offset.** Recovery examines every
  block of a recycled file, including user bytes in old payloads. A counter could be predicted.
- **Two spares.** With one, the file that is freed after each rotation would be surplus, and each
  rotation would zero-fill a new one. With two, three files rotate; a test checks that the steady
  state allocates no space.
- **Recovered segments are removed, not recycled.** They may be short, damaged or of an older format.
- **Per-id ordering instead of one queue of file operations.** A quarantine move retries while the
  disk is full. In one queue it would block the deletions that free the space.

The spare count and the removal of recovered segments have since changed; see
[disk-traffic.md](disk-traffic.md).

## What was wrong at first

Recovery first only synced each segment. The simulated disk, like Linux's page cache, marks data
clean when its sync fails. The next run then reads a record that is not on the disk, syncs nothing,
and counts as its holder. Recovery now rewrites the same bytes in place before the sync. That relies
on a torn write of identical bytes changing nothing. Copying the segment would avoid this
assumption, but a node with a full disk could then not start. On btrfs neither could it with the rewrite, so a lack of
space now ends the rewrite. Such a file system links a block into its file only after writing it (reasoned).

## Other figures

Six runs on the same loaded machine. Opening a store with 20,000 part files took 85 to 106 ms.
Rewriting a journal of 20,000 entries costs the event loop a 0.5 to 0.8 ms copy of the manifest;
serializing it there instead of on a worker would cost 4.5 to 5.9 ms.

## Do the tests notice?

Twelve statements were removed, one at a time: seven syncs on the segment and part file paths,
the rewrite above, the per-id ordering, the cancellation of a removal, and the two segment pins of a
pending quarantine move. The tests caught ten. Both pins survived, because the move always finished
before the recycling. A test that stalls the move with a full disk now catches them.
