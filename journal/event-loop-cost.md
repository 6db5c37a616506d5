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
| profile-guided optimization, with split functions | -10.0%, -2.4%, -10.2% | once the code is stable |
| a hint for the earliest timer | not measured; starting and cancelling timers was 1.2% | yes |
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
