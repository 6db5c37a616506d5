# Remote procedure calls

The target load is about 200,000 messages/s over 20,000 mostly idle connections. Each 5 us per
message is one core, and each 50 KB per connection end is 14 MB per node.

## Cost of a message

`rpc_benchmark`, two event loops over loopback, 32 vCPUs. Other builds kept the load average at 50
to 100, so the figures are noisy, and no call had to wake an idle core. CPU time is for both ends.

| request | calls in flight | CPU per call, three runs |
|---|---|---|
| 2 KiB | 1 | 21.2, 22.7, 22.3 us |
| 2 KiB | 32 | 1.7, 2.2, 2.2 us |
| 1 MiB | 1 | 1.8, 2.3, 1.9 ms |

With one 2 KiB call in flight, `perf` puts 85% of the CPU time in the kernel. Each message makes
four system calls:

| system call | share of CPU time |
|---|---|
| `sendto`, including loopback delivery | 49% |
| `epoll_wait` | 14% |
| `recvfrom` | 6% |
| `epoll_ctl` | 4% |

So the remaining gain is in fewer messages, or more of them per `send`, and not in framing.

**Readiness instead of buffered reads.** `async_read_some` needs a buffer for each waiting
connection. `async_wait` lets all connections share one of 256 KiB, from which whole frames are
parsed in place. Asio re-arms each wait with `epoll_ctl`. Calling epoll directly would save those 4%
and was built later; see [transport](transport.md).

**Large messages are limited by the allocator.** With glibc's `MALLOC_TRIM_THRESHOLD_` at 16 MB and
`MALLOC_MMAP_THRESHOLD_` at 4 MB, the 1 MiB call took 0.58 ms (one run). Those settings apply to the
whole process and raise its resident size, so the RPC layer leaves them alone.

## Failure detection

These choices are reasoned, and checked in simulated time by `rpc_test`; no alternative was timed.

- **One timer for each client.** A gateway calls each peer only a few times a second, so even a lazy
  timer for each peer would cost about one wake-up per call. The shared timer scans all peers, about
  20 times a second while calls are fast.
- **Five timers for one probe timeout.** Comparing timestamps would make a process that resumes from
  a pause suspect every peer. Detecting a late timer misses a pause that ends just before the
  deadline. A chain of timers loses at most one link to a pause.
- **Abandoned calls still count.** A hedged read abandons its first call before the probe timeout.
  If that ended the check, a paused replica would never become unreachable for readers.
- **The server reports progress.** A probe waits behind the request that it was sent for, so a slow
  upload would look like a dead peer. The server sends probe replies while a frame is incomplete.
