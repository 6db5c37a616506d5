# Submitting segment syncs

## Problem

At 48 x 3, the sync threads took 1.25 cores. For each sync a thread is woken for the job and for
each disk request, and then wakes the event loop. A micro-benchmark in [segments](segments.md) had
favoured io_uring with 144 writers, and threads with 12.

## Options

Each node of five runs got a random variant, as in [transport](transport.md). The disk has a write
cache without FUA, under ext4 without a journal.

| against `pwrite` + `fdatasync` on a worker | a node's CPU time | its event loop's | sync p50 | sync p99 |
|---|---|---|---|---|
| io_uring, a write linked to a sync | -1.1% | +3.7% | +25% | +10% |
| io_uring, one write with `RWF_DSYNC` | -7.5% | +1.6% | +36% | +4% |

The second looked like an accounting error: kernel threads do its flush, and its syncs were slower.
Whole runs, which also counted the kernel threads, showed that most of the saving is real:

| standard load, three runs | cores | kernel threads | ack p50, ms | ack p99, ms |
|---|---|---|---|---|
| worker | 18.9, 17.3, 17.8 | 0.30, 0.27, 0.27 | 38, 121, 52 | 81, 586, 125 |
| `RWF_DSYNC` with `IOSQE_ASYNC` | 17.6, 17.2, 16.8 | 0.55, 0.42, 0.55 | 32, 54, 33 | 82, 119, 70 |
| `RWF_DSYNC`, first tried inline | 17.2, 17.3, 17.1 | 0.55, 0.42, 0.52 | 30, 52, 32 | 63, 187, 89 |

The host withheld 3 to 5 cores in the second round, and 2 from the worker's third run. Two earlier
pairs on a quieter host took 19.8 and 20.4 cores with workers, and 18.8 and 18.7 with io_uring; the
median node's sync p50 was 4.0 and 4.7 ms against 3.8 and 3.7 ms. So syncs are slower only beside
nodes that use workers. At 4 x 3 the variants are equal: 1.3 to 1.5 cores, ack p99 9 to 12 ms.

We chose `RWF_DSYNC`, for a net gain of about one core. The linked variant is in the commit "Add
transport experiments: deferred input, linked syncs, scheduling and a message floor".

## Decisions by reasoning, not measured

- **`IOSQE_ASYNC`.** An inline attempt could block the event loop, on a frozen file system for
  example.
- **The worker stays.** Container runtimes commonly forbid io_uring. One result also cannot tell a
  failed write, which closes the segment, from a failed sync, which ends the process. So after any
  error a worker writes and syncs the same bytes again. At first a successful repeat counted as
  success, since its own bytes are durable. But the error may have been a failed flush, which puts
  other files' cached writes at risk. So a disk error that the write does not repeat ends the process.
- **The simulator runs only the worker.** The power-loss test covers io_uring, and its mutated
  binary omits `RWF_DSYNC` as well.
- **Each segment is locked.** A killed process waits for its threads, but not for a write that
  io_uring has passed to the disk. On a stalled disk that write could land after the next run has
  recycled the segment. The request keeps the file open, and with it the `flock` that the next run
  waits for. No test produces that race.
