# The cost of the event loops

## Problem

With relays and [recent rows](recent-rows.md), 48 x 3 still took 13.7 cores under the standard load, against 17.5 for
release 3 in another run. These are single runs of 13 s on a 32-vCPU machine without other work, whose host was busy at times.

| cores | loops | workers | coordinators and etcd | wake-ups of the loops, a second |
|---|---|---|---|---|
| plain lookups | 11.9 | 1.1 | 0.7 | 133,000 |
| routed lookups (busy host) | 9.6 | 1.3 | 0.8 | 72,000 |
| no lookups (busy host) | 5.3 | 1.2 | 0.7 | 44,000 |

| share of the loops, with plain lookups on a busy host | % |
|---|---|
| `send`, `epoll_wait`, `recv` | 27, 18, 4 |
| of those, waking a process: the interrupt, the switch and the locks around them | 30 |
| a lookup's blocks of merged parts; selecting the parts, with decoding | 6; 4 |
| parsing events; encoding insert parts | 4; 3.5 |
| HTTP parsing and sessions; rendering; choosing and calling a replica | 3.5; 3; 3 |
| allocation; timers; clock reads (all spread over the rows above) | 3.5; 1.8; 1 |

## Roofline

A plain lookup has three sends, three receives and three wake-ups on the nodes, and a routed one has one of each. Plain
lookups cost 3.3 to 4.4 cores more than routed ones in three other runs, or about 130 us for the forward. So with no
user time at all, lookups would take about 4 cores, and the cluster 11. `transport.md` has the attempts on the kernel's part.

## What each change gained by itself

The development machine was busy, so the variants ran in one cluster of 8 or 9 shards, each shard's nodes with one binary,
and the assignment rotated between runs. The figures are the loops' CPU time.

| change | each run | kept |
|---|---|---|
| huge pages for the executable's code | -2.5%, -3.0% | yes |
| `[[unlikely]]` and `cold` on every error path (75462c11) | +1.1%, +0.8%, +0.1% | |
| an array of free blocks in front of tcmalloc, against the row above (7c05b3f1) | -1.1%, +1.1%, -1.6% | |
| profile-guided optimization, with split functions | -10.0%, -2.4%, -10.2% | [later](compiler-profile.md) |
| a hint for the earliest timer | not measured; starting and cancelling timers was 1.2% | replaced below |
| each loop pinned to four CPUs, in a whole run of 48 x 3 | 12.2 cores, against 11.9 to 13.2 | |

The runs of the second and third rows had slow writes. In those of the fourth, the relays were on alternating sides, so
the gain is about 6%.

`transport.md` records that the kernel refused huge pages for the code. It needs segments that are aligned to 2 MiB in
the file and in memory, and a file system with large folios. The pages stay shared between the processes.

## Fewer wake-ups (calculated, not measured)

A loop could sleep until a tick that the machine's processes share, and then poll. No sender would have to wake it, and
one timer interrupt would serve several processes. A node has about 920 wake-ups a second. With random arrivals:

| tick, ms | ticks with work, a second | added to a plain lookup, ms | added to a commit of seven hops, ms |
|---|---|---|---|
| 0.5 | 740 | 1.25 | 3 |
| 1 | 600 | 2.5 | 6 |
| 2 | 420 | 5 | 13 |

Those counts omit the ticks without work, which cost a wake-up too. Release 3's lookup p99 is 4.6 ms, and ours 2.9 to 4.8,
so only the first row could fit. It would pay only if a timer's wake-up is much cheaper than a sender's.

## Wrong guess

`operator new` is the largest symbol in user space, and its time is the load of a cold block's link. An array avoids that
load, but the caller then misses on the same line.

## TLS and API keys

| `waybill bench`, 48 x 3, one run of 20 s | cores | ack p50, p99, ms | lookup p50, p99, ms |
|---|---|---|---|
| plaintext | 14.2 | 28, 68 | 0.6, 2.9 |
| secured | 17.8 | 32, 211 | 0.7, 110 |

The latencies include the first seconds, in which the driver makes its handshakes; I did not separate them. At 4 x 3 on a busy
machine, OpenSSL was 13% of the loops, spread over dozens of functions, the check of the key 0.7%, and that of the peer's
certificate 0.5%. So our own code has little to give. The kernel has no TLS module, and `tls.md` has the record layer that
gained 2 to 3.5 points and was removed.

## Second round: cache misses

### Profile

48 x 3 under the standard load, for 11 s beside compilers. No CPU was idle, which makes wake-ups cheaper than on a quiet machine.

| share of the loops' 11.1 cores | % |
|---|---|
| `send`, `epoll_wait`, `recv`; of those, waking and switching | 23, 12, 4; 14 |
| a lookup at its gateway: HTTP, choosing and calling a replica, rendering | 13 |
| a lookup at its replica: decoding recent rows; selecting; blocks of merged parts; the RPC and freshness | 3; 4; 5; 2 |
| parsing events; encoding insert parts; submitting syncs | 3; 4; 2 |
| Protobuf, mostly of commits | 5 |
| `timerfd_settime`; `preadv2`; `statx` | 1; 1; 0.7 |
| spread over the rows above: the first load from an allocated block; `memmove`; clock reads | 3.8; 2.8; 1.4 |

A wake-up makes one `epoll_wait`, and one `recv` and `send` for each message. No read returns `EAGAIN`, and no lookup changes
threads. After 55 s at 8 x 3, the shares were the same, and merges had grown to 9% of the nodes.

### Roofline

These are estimates in cores at 48 x 3, from that profile, the first one's kernel share, and a quiet machine's thread times.

| | plain | routed |
|---|---|---|
| the loops' kernel time, at 135,000 and 77,000 wake-ups a second of 46 us | 6.2 | 3.6 |
| work on rows in the loops: parsing, encoding, decoding and rendering | 1.7 | 1.7 |
| merges, syncs, coordinators and etcd | 1.9 to 2.4 | 1.9 to 2.4 |
| **without any other user time** | **9.8 to 10.3** | **7.2 to 7.7** |
| the goal: 0.6 and 0.45 of release 3 | 11.0 | 8.3 |

So the goal leaves about one core for HTTP, RPCs, timers and the commit protocol, which take four with plain lookups and three
with routed ones. Only fewer messages lower the first row, and a plain lookup cannot have fewer than four.

### What each change gained by itself

The variants ran in one cluster, each on the nodes of every third to sixth shard, without the relays' nodes in the means. The standard
error within a run is 0.2 to 0.5 points. The figures are the loops' CPU time. The commit "Try a bump allocator
and prefetching of freed blocks" has the variants of the allocator.

| change | each run | kept |
|---|---|---|
| [profile-guided optimization](compiler-profile.md) | -6.7%, -7.0%, -7.1% | yes |
| the eight newest timers in an array | -0.4%, -0.8%, -0.4% | yes |
| inline checksums up to 8 KiB, no clock around a cached read, and one allocation for a response's row views | -1.0%, -0.2%, -0.6% | yes |
| padding the code to whole huge pages | -0.4%, +0.3%, -0.6% | yes, see below |
| after a wake-up, prefetching the last four freed blocks of each size; the same as a binary of its own | -0.6%, -0.9%, -0.9%; -2.1%, -0.9%, -1.3% | |
| prefetching the last 64 freed blocks; allocating and freeing one block of each size | -0.6%, -0.8%, -0.6%; +1.0%, +0.2%, 0.0% | |
| a hedge after 40 ms, which bounds the gain of a timer with slack | -0.6%, -0.6%, -1.2% | |
| static libstdc++, Abseil and gRPC† | -1.4%, -1.2% | |
| a bump allocator for blocks of up to 1 KiB, which prefetches ahead† | -2.1%, -2.2% | |
| huge pages for the executable's data† | -0.1% | |
| prefetching the stack and the socket's object after a wake-up† | +0.4% | |
| a timeout of `epoll_pwait2` instead of the timerfd, only for deadlines within 10 ms† | +0.9% | |

The rows with a dagger ran beside compilers. The bump allocator is only a bound: each long-lived object pins a chunk of 4 KiB, so
a node with 20,000 parts would lose the gain or the memory. Prefetching gains about 1%, but has to intercept `operator delete`
with a linker option; that commit has it complete. The padding's gain is within the noise. It stays because one build had two thirds
of its hot functions in the last, partial huge page, and so on small pages; that build was not compared on a quiet machine.

### Result

Commit 2283dbf6 and release 3 ran alternately on a quiet 32-core machine, under an independent driver, with every answer and the final
count checked. The runs took 20 s at 48 x 3, 12 s at twice the load and 8 s at 4 x 3, so **they omit the later merge tiers**. The new build has
other changes too, and a profile from older code. The host withheld two cores from release 3's first run at 48 x 3. Times are in ms.

| | build | cores | ack p50 | ack p99 | lookup p99 |
|---|---|---|---|---|---|
| 48 x 3 | release 3 | 18.9, 17.7, 16.8 | 71, 33, 31 | 258, 49, 47 | 30, 3.9, 3.9 |
| | new | 14.3, 13.7, 12.9 | 28, 27, 27 | 43, 44, 40 | 3.1, 2.7, 2.6 |
| | new, routed | 10.7, 10.0, 10.0 | 28, 28, 28 | 44, 42, 43 | 1.9, 1.8, 1.7 |
| | new, twice the load | 21.1, 20.0, 20.1 | 231, 149, 119 | 1,036, 395, 578 | 905, 270, 83 |
| 4 x 3 | release 3 | 1.69, 1.47, 1.38 | 9.8, 9.2, 8.8 | 12.9, 11.2, 11.3 | 1.7, 1.5, 1.4 |
| | new | 1.20, 1.22, 1.10 | 5.8, 5.7, 5.3 | 8.1, 9.2, 7.7 | 1.4, 1.4, 1.3 |

- **The goals for the cores are missed:** 0.77 of release 3's instead of 0.6, and 0.57 instead of 0.45 with routed lookups.
- **Twice the load is sustained, but misses a p99 of 100 ms.** The driver probably takes most of the remaining cores. An earlier
  build sustained three times the load with routed lookups, on 19.1 to 19.2 cores and with an ack p99 of 255 to 375.
- At a fifth of the standard load, an event took 69 us of CPU time at 48 x 3 and 64 us at 160 x 3, in one run of 6 s each.
- **The high p99 of short routed runs was the driver's.** Its first second had a lookup p99 of 126 to 242 with both releases, and the
  other seconds 2 to 9. That stall vanished once the driver inherited a large descriptor table, as in the runs above.

### Wrong guesses

- **Removing a miss gains its share.** The allocator's misses are over 5%, and the bump allocator gained 2%.
- **Separate binaries compare fairly.** One that ran on four sixths of the nodes was 2% faster than nearly the same code on one
  sixth, since processes share their code in the caches. Variants need equal shares, or a switch in one binary.
