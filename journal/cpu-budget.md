# Where the cores go, by activity

## Problem

At 48 x 3 the standard load takes 13.5 to 14.0 cores, against 17.7 to 18.1 for release 3 (three alternating runs of 120 s). That is 0.76, and the
goal is 0.6. The highest write rate and TLS miss their goals too. [No function is large](event-loop-cost.md), so this entry accounts by activity.
**It removed none. The two changes that were kept gain about 1% at the highest write rate, and less at the standard load.**

Unless stated, the figures are of commit 91135a23 on a 32-vCPU machine without other work, with a current compiler profile. The host withheld up
to 7.4 cores in the first runs, and at most 0.6 in the others, apart from 2.4 in one of release 3's at 160 x 3.

## The standard load

| load at 48 x 3 | cores | wake-ups of the loops, a second |
|---|---|---|
| none ([an earlier run](idle-work.md)) | 0.7 | |
| a fifth of the writes; three runs of 4 s | 5.3, 5.0, 5.2 | 42,000 |
| all writes; one run of 3 s | 6.2 | 47,000 |
| and the lookups; two runs of 3 s | 12.7, 13.0 | 142,000 |

So an event costs 2.5 us, a commit 1.8 ms, and a lookup 225 us. **The rows are a tenth of the cores, the 2,400 commits a third, and the lookups half.**
The later merge tiers add about 0.7 cores in 120 s.

| activity, from 13,393 samples of the loops | cores of 13.0 |
|---|---|
| kernel: waking the receiver; the rest of `send`, which includes the receiver's TCP | 1.5; 1.7 |
| kernel: `epoll_wait` with its switch; `recv`; other calls and page faults | 1.1; 0.4; 0.6 |
| a lookup at its gateway, with all HTTP | 1.2 |
| a lookup at its replica: recent rows; merged blocks; selection and freshness | 0.35; 0.35; 0.4 |
| rows: parsing; routing and the duplicate check; encoding | 0.35; 0.3; 0.5 |
| the commit protocol, manifests and segments | 1.0 |
| RPC and Protobuf; coroutines, timers and the rest | 0.7; 0.8 |
| other threads: merges; disk | 0.5; 0.55 |
| coordinators and etcd | 0.75 |

| wake-ups, from `strace` at 8 x 3 | count | could any go? |
|---|---|---|
| a lookup | 3 | Two, only if the client routes. |
| a commit at a follower: the part, its sync | 2 | [Linking the vote to the sync](transport.md) gained nothing. |
| a commit at the writer: the request, its sync, two votes, the outcome | 4.3 | Any two of the three copies may come first. |
| a commit at the relay (from the protocol) | up to 2 | They arrive in bursts. |
| a node's second: timers 25, heartbeats 9, syncs with a coordinator 5, link checks and the journal 8 | about 50 | A fifth, or 1% of the cores. |

## Roofline

A wake-up with its message costs 40 us in the kernel, and 42 us in user space, mostly in cache misses.

| | cores |
|---|---|
| three wake-ups for a lookup, and eleven for a commit, in the kernel | 4.7 |
| rows, merges, disk threads, coordinators and etcd | 3.6 |
| **without any other user time** | **8.3** |
| the goal | 10.8 |

The goal leaves 2.5 cores for user time that takes 4.8, and for periodic work. **That is what stands in the way.** Every row of it is below a
tenth of the total, and of [the attempts on them](event-loop-cost.md), only the compiler profile gained over 3%. Fewer commits cost latency,
which [misses its own goal](ack-tail.md).

Pinning each loop to four CPUs took 13.1 cores, and to one 12.2, between the two unpinned runs above. It was not kept: it helps only nodes that share a
machine, and a pinned loop waits while other CPUs are idle.

## The highest write rate

4 x 3, with 64 batches in flight, for 30 million events and the merges that follow them. The goal is 4 CPU seconds for a million events.

| | million events a second | CPU seconds for a million |
|---|---|---|
| this commit | 2.3, 2.5, 2.4 | **5.3, 4.7, 5.1** |
| the first version (a9ff58ab516c), one run of 12 million | 1.1 | 6.6 |

Of 5.0 us, the loops take 2.4, the workers that encode, merge and check parts 1.85, the disk threads 0.25, and the coordinators with etcd 0.5.
In a profile on a busy machine, the nodes spent 22% on merges, 12% each on parsing and on encoding insert parts, 11% in `send` and `recv`, 7% on sorting and
duplicates, 5% on checking merges and 2.5% on writing fetched parts. The roofline in [ingest](ingest.md) stands; the codec is the part that a redesign could remove.

Each attempt ran beside its predecessor on one processor, three times. The figure is the CPU time of an insert, two merges and their checks, which are about 40% of the total.

| attempt, by itself | each run | kept |
|---|---|---|
| **AVX2 for checksums above 240 bytes**, chosen at run time, in place of the shared library's dispatch from 8 KiB | -1.6%, -3.0%, -2.0% | yes |
| `-march=x86-64-v3` for the whole codec | -6.7%, -5.3%, -7.4% | no: 2.5% of the total, and the binary would need AVX2 |
| the same for the packed integers; for the encoders; for the suffixes | -3.0%; -2.3%; -1.0% (medians) | no |
| four accumulators for the range of packed integers | -0.6%, -1.3%, +0.4% | no |

| not built | estimated gain, us | cost |
|---|---|---|
| Insert parts of plain rows | 0.55 | 230 more bytes on the disks for each event, where about 450 are written and 530 allowed |
| One check of a merge instead of two | 0.15 | A second protocol path for when that replica fails |
| The event time in the merge's tournament key | 0.05 | Colliding shipment hashes need a second comparison |

Together with the second row above they would give about 4.1.

The least block size of an insert part was tried in the same way, on parts of 208 rows as at 48 x 3, after the cluster runs. The times are relative to 64 rows.

| rows in a block | bytes for a row | encoding | with the three replicas' recent rows, the first merge and its checks | a lookup in the part |
|---|---|---|---|---|
| 64 | 82.1 | | | |
| **128** | 76.5 | -5.0%, -7.1%, -5.8% | -2.5%, -3.5%, -3.7% | +17%, +23%, +19% |
| 256 | 72.3 | -6.7%, -7.6%, -7.3% | -3.8%, -3.6%, -4.9% | +55%, +74%, +60% |

Most lookups take those rows from [the decoded ones](recent-rows.md), so 128 is cheaper overall, by about 0.04 cores.

## TLS

`waybill bench` at 48 x 3, from the fifth to the eleventh second. A latency is the median of those seconds' p99, in ms. The goals are 1.15 times the
cores and 1.25 times each p99.

| release | | cores | ratio | ack p99 | lookup p99 |
|---|---|---|---|---|---|
| 3 | plaintext | 16.9, 16.7, 16.6 | | 94, 52, 44 | 21, 6.3, 3.7 |
| | TLS and keys | 17.2, 19.7, 20.5 | overloaded, 1.18, 1.23 | 2,982, 205, 122 | 1,851, 33, 22 |
| 4 | plaintext | 14.1, 13.5, 13.2 | | 42, 41, 37 | 3.7, 2.6, 2.5 |
| | TLS and keys | 17.6, 17.0, 17.1 | **1.25, 1.25, 1.30** | **56**, 44, 42 | **10.8, 4.2, 4.0** |

The earlier ratio of 1.35 to 1.41 probably included handshakes: a secured cluster spends 70 more CPU seconds on its start. The driver's own handshakes
raise the p99 of the whole 11 s to 110 to 124 ms, and that of lookups to 91 to 109.

OpenSSL is 18% of the loops, or 2.8 of the 3.6 additional cores: about 8 us for each end of a message. The API keys take 0.7%. A test program sent and received 1,200 bytes:

| us for both ends, three runs | warm | 300 connections, after flushing the second-level cache |
|---|---|---|
| as in the product | 2.0, 2.6, 2.6 | 7.2, 8.0, 7.9 |
| without `SSL_MODE_RELEASE_BUFFERS` | 2.0, 2.5, 2.6 | 7.2, 8.3, 7.9 |
| ChaCha20 | 2.9, 3.4, 3.6 | 7.4, 8.8, 8.4 |
| TLS 1.2 | 1.7, 2.3, 2.3 | 6.4, 7.8, 7.5 |
| the roofline: OpenSSL's cipher calls alone | 1.1, 1.4, 1.5 | 3.1, 3.5, 3.6 |

No setting helps. A record layer of our own would at best reach the last row, which gives a ratio of 1.15; [the one that was built](tls.md) gained less.

## 160 shards

Writes alone, at a fifth of the standard load for each shard, for 4 s. Segments are the machine's TCP segments with data. The goal is at most 1.3 times the figures of 48 shards.

| release | shards | CPU time for an event, us | segments for an event | ack p50, p99, ms |
|---|---|---|---|---|
| 3 | 48 | 58, 59, 57 | 0.35 | 28 to 32; 47 to 55 |
| | 160 | no batch was acknowledged within 2 s, on 20 to 24 cores | | |
| 4 | 48 | 53, 50, 52 | 0.29 to 0.30 | 27 to 31; 44 to 49 |
| | 160 | **overloaded**, 42, 42 | 0.26 | 61 to 62; 987 to 1,036 |

So the ratios are 0.8 and 0.9. In the first run at 160 shards the host withheld 3.5 cores, and 959 of 2,333 batches missed the driver's timeout of 2 s. The
p99 includes the first seconds of a new cluster, and was not traced.

## The peers

4 x 3, one run of 10 s each, on new clusters without a preload, which flatters the peers: earlier runs of 25 and 120 s had an ack p99 of 199 to 231 ms for
ClickHouse and 222 to 913 for MongoDB. The peers' high rates are the highest that they sustained then. ClickHouse does not sync its parts.

| | standard load: ack p50, p99, ms | lookup p99, ms | cores | writes alone: events a second | CPU seconds for a million |
|---|---|---|---|---|---|
| this commit | 5.0, 7 | 1.2 | 1.0 | 2,300,000 to 2,500,000 | 4.7 to 5.3 |
| the first version | 6.8, 15 | 1.9 | 1.5 | 1,100,000 | 6.6 |
| ClickHouse 18.16, quorum inserts | 132, 176 | 9.9 | 11.7 | 593,000 | 14 |
| MongoDB 8.3.7, majority and journal | 13.5, 46 | 4.4 | 8.4 | 135,000 | 113 |

## Wrong guesses

- **The rows matter at the standard load.** Five times the events cost one core more.
- **A profile on the development machine could use raised priorities.** Each node is in its own scheduler autogroup, and 12 x 3 collapsed beside the
  compilers. Only a real-time policy gave usable profiles, and it inflates etcd's share.
- **Profiles on tmpfs are cleaner.** Lookups of merged parts then went to a worker, probably because it refuses `RWF_NOWAIT`.
