# The cost of a message

## Problem

At 48 x 3 under the standard load the cluster took 19.6 cores, 15 of them in event loops and half
of that in the kernel. It passes about 230,000 messages and thread hand-offs a second.

All figures are from otherwise idle 32-vCPU virtual machines on shared hosts, with 10 or 12 s runs
on a new cluster. Hosts differ, so only figures within one table are comparable.

## Roofline

A minimal program of 144 processes exchanges 230,000 messages of 1,000 bytes a second over loopback
TCP, and does nothing else. Each figure is one run of 3 s.

| variant | CPU per message, us | wake-ups | TCP segments |
|---|---|---|---|
| epoll, 143 peers each | 32.3, 38.7 | 0.91 | 1.48 |
| io_uring: multishot receives, registered files | 32.4, 43.9 | 0.99 | 1.48 |
| Reno instead of BBR | 32.4 | 0.91 | 1.48 |
| 48 peers each | 34.2 | 0.90 | 1.38 |
| 1 peer each, so no pure ACK | 26.9 | 0.77 | 1.00 |
| sockets polled every 8 ms, so no wake-up | 18.1 | 0.08 | 1.49 |
| a thread hand-off instead (futex, eventfd), each way | 9.0 | 0.68 | 0 |

On an oversubscribed host the first row took 67 us, and the polled variant 22 us.

So a message costs 18 us, and waking its receiver 15 us more. **230,000 messages are 7.4 cores before
any of our code runs**, or somewhat less, since some are hand-offs. With the changes below, the
event loops spend 7.5 cores in the kernel. That part is at its floor, and only fewer messages can
lower it. The largest single item, 1.7 cores, is the unlock after a socket's wake-up call, where the
profiler probably sees the inter-processor interrupt.

## Method

Whole runs differ by 3% or more, which hides most gains. So each node of a run got a random set of
variants, and a regression of the logarithm of its CPU time, with a term for each node and each run,
gave each variant's own effect. Two to five runs give a standard error of 0.1 to 0.5%. This misses
an effect that one node has on another, so such variants were compared in whole runs.

## What each change gained by itself

| change | a node's CPU time | RSS | kept |
|---|---|---|---|
| epoll instead of Asio, with the RPC changes | -4.2% | -1% | yes |
| of which: no scan of idle peers, no hashing of reachable addresses | -0.6% | | yes |
| a lazily re-armed timerfd instead of a timeout on each wait | -1.5% | | yes |
| tcmalloc | -4.5% | +24% | yes |
| jemalloc; with huge pages | -2.6%; -3.7% | +16%; +34% | |
| glibc with high trim thresholds; with huge pages | -1.7%; -3.9% | +8%; +40% | |
| mimalloc 2.0 | +1.4% | +7% | |
| huge pages for tcmalloc's heap | -2.2% | +4% | yes |
| static Protobuf, measured together with a fixed load address | -1.9% | -4% | Protobuf |
| a fixed load address alone; no ASLR; static libstdc++ | 0.0%; -0.5%; +0.6% | | |
| ThinLTO with `-fno-plt` and hidden visibility; `-O3` | -0.3%; -0.2% | | |
| profile-guided optimization, trained on the same workload | -5.8% | | |
| Reno | -0.1% | | |
| each gateway reads a shard from one fixed replica | -0.3% | | |
| `SCHED_BATCH` for the whole node | -2.4% | | |
| a 300 us scheduler slice (a third less run queue delay) | +5.9% | | |
| the node pinned to one CPU | -4.8% | | |
| io_uring for segment syncs ([sync submission](sync-submission.md)) | -7.5% | | yes |

Growing the descriptor table before the first thread cut the longest acknowledgement of a new
cluster's first 3 s from 431 and 431 ms to 361 and 396 ms. The rest of that spike is unexplained.

All kept changes together, on the same base commit, alternately:

| | cores | ack p50, ms | ack p99, ms | lookup p99, ms |
|---|---|---|---|---|
| standard load, before | 19.5, 19.6, 20.4 | 112, 50, 40 | 289, 110, 83 | 51, 19, 9.8 |
| standard load, after | 18.0, 18.3, 18.6 | 29, 31, 27 | 52, 88, 53 | 7.3, 5.2, 3.9 |
| half the load, before | 16.3, 16.2, 15.6 | 27, 25, 25 | 179, 214, 281 | 3.8, 3.4, 3.2 |
| half the load, after | 13.8, 13.5, 13.0 | 21, 20, 22 | 209, 222, 231 | 2.7, 2.6, 2.6 |

The host was busy during the first run. Kernel threads, which the cores exclude, went from 0.3 to
0.7. A cheaper node commits smaller groups and wakes more often, so at the standard load much of
the gain appears as latency. The p99 at half the load was not investigated.

## Not kept

The commit "Add transport experiments: deferred input, linked syncs, scheduling and a message floor"
has the variants that needed code, and the minimal program.

- **Deferred wake-ups.** Writes got their own connections, in a second epoll set that a writer
  reads only at its next group commit. Whole runs took 19.5 and 20.0 cores against 19.8 and 20.4,
  which is within the noise; reading a gateway's replies at most every 1.5 ms added nothing (19.4,
  20.1). Busy loops already handle several messages for each wake-up. It costs 7,000 connections.
- **Profile-guided optimization** is the largest gain left. It needs a committed profile, which
  goes stale with each change of a hot path, or a cluster run in every build.
- **Pinning** each shard's three nodes to two CPUs took 16.5, 16.0 and 16.1 cores against 17.6, 17.2
  and 16.8. It only helps nodes that share a machine, and caps a hot shard at two CPUs.
- **`SCHED_BATCH`** lets a merge thread finish its slice before the event loop runs, on a machine
  with few cores (reasoning). **`SCHED_IDLE`** for the background lanes changed nothing (19.9 and
  19.5 cores), and could starve merges.
- **Huge pages for the text.** The kernel refused `MADV_COLLAPSE` on the executable. A private copy
  was not tried, since 144 processes would no longer share their code in the caches.
- **Not built:** calls to the local replica without a socket (one call in 48); one connection for
  both directions (fewer peers gained nothing above); a cached time (`clock_gettime` is about 1% of
  a loop); pools for coroutine frames and Protobuf arenas (`operator new` is still 0.9 cores, spread
  over many callers).

## Wrong guesses

- A timeout on each `epoll_pwait2` looked cheaper than a timerfd, since it needs no system call.
- Fewer sockets were expected to be warmer. With 144 processes they seem to be cold either way.
- A lookup p99 of 60 to 130 ms in short runs came from the load driver's start, while its own
  descriptor table grew. With a table that was large from the start, it was 5 to 9 ms in most runs.
