# The coordinator's latency, CPU time and scale

Every acknowledgement waits for one append. At 48 shards the three coordinators and three etcd
members should take about one core in all. At 480 shards and 10 million entries they should serve
48,000 commits a second at a p99 of 25 ms. **Neither goal is met**: they take about 1.9 cores on an
idle machine, down from 3.2, and
serve 30,000 to 33,000 commits a second at a p99 of 25 to 34 ms.

The figures come from `benchmarks/cluster/coordinator_load.py` on a 32-vCPU virtual machine. "Busy"
means that builds and tests ran beside it. Variants ran at the same time rather than alternately,
for 20 s, and **once or twice each, not three times**. Latencies run from the send to the reply.

## Roofline

| cost | measured | at 480 shards: 56,000 requests and replies a second |
|---|---|---|
| `send`, half of it the receiver's wake-up; `recv` and `epoll_wait` | 23 us; 6 us | 1.6 cores |
| parsing, validating, applying and replying | 18 us | 1.0 core, on one thread |
| one append, in three etcd members | 3 to 4 ms elapsed; 4 to 8 ms of CPU time | |

These are shares of a profile of the old coordinator on the busy machine. The warm micro-benchmark
had promised 7 to 12 us for a commit. The rest is cache and TLB misses: each shard is touched once
in 10 ms.

A shard has one insert in flight, and its reply leaves just after the next append has started. So it
commits with every second append, and 100 commits a second need an append every 5 ms. etcd leaves
less than 2 ms of that for validating and applying 240 commits. That is a tighter bound than the
loop's total CPU time.

## 48 shards

4,800 inserts, 6,000 token syncs and 720 heartbeats a second. The machine was otherwise idle, with
five variants at once; two runs. The appender is one of the three coordinators.

| variant | commit p50, ms | p99 | appender, cores | etcd, cores | etcd RSS, MiB |
|---|---|---|---|---|---|
| before | 6.2, 6.6 | 14.0, 12.4 | 0.86, 0.85 | 1.92, 1.98 | 135, 145 |
| after, with a 4 ms append interval | 6.6, 6.8 | 12.7, 11.5 | 0.77, 0.78 | 1.56, 1.61 | 103, 101 |
| that, and 1 ms of timer slack in etcd | 6.7, 7.0 | 13.1, 12.3 | 0.77, 0.77 | 1.31, 1.37 | 100, 101 |
| that, with `GOMAXPROCS=1` instead | 7.1, 7.4 | 13.6, 13.6 | 0.77, 0.77 | 1.33, 1.36 | 102, 100 |
| that, with a 2 s backend batch instead | 6.8, 7.2 | 15.5, 15.7 | 0.76, 0.77 | 1.68, 1.75 | 99, 99 |

The same load costs about half as much on a busy machine, presumably because no idle vCPU has to be
woken. One such run, with six variants at once:

| variant | commit p50, ms | p99 | appender, cores | etcd, cores |
|---|---|---|---|---|
| before | 5.8 | 19.2 | 0.51 | 1.12 |
| after, appends back to back | 5.6 | 19.5 | 0.47 | 1.04 |
| 4 ms interval | 6.7 | 21.0 | 0.45 | 0.82 |
| 6 ms interval | 7.8 | 18.9 | 0.42 | 0.64 |

The final settings, on the idle machine, one run with three variants at once:

| variant | commit p50, ms | p99 | token sync p99 | appender, cores | etcd, cores |
|---|---|---|---|---|---|
| before | 4.7 | 12.0 | 1.9 | 0.78 | 2.25 |
| after | 6.5 | 11.5 | 2.0 | 0.67 | 1.07 |
| after, with two network threads | 6.2 | 10.1 | 1.1 | 1.02 | 1.08 |

- **Append interval.** It trades about 1 ms of the median for each 0.2 cores, and no change of the p99 was
  visible. It is 5 ms, the longest that allows 100 commits a second for a shard.
- **Timer slack.** `nanosleep` took 18% of etcd's CPU time, which I attribute to the Go runtime's
  monitor thread. The launcher sets the slack before it executes etcd. `GOMAXPROCS=1` saves as much,
  but costs 0.5 ms.
- **A wrong guess: bbolt's commits make the tail.** Fewer and larger ones made the p99 worse.
- **A wrong guess: gRPC's hand-offs and Abseil's deadlock detector.** gRPC and its worker were about
  12% of the appender, and the detector 1%, which is now off. Both followers together, with their
  polls and pings, take 0.1 cores. etcd's garbage collector takes about 2% of a core. I left these.
- **Token syncs** are half of the appender's messages. Their p99 did not change. They seem to wait
  behind the replies of an append, since network threads halve it, for 0.35 cores.

## 480 shards

The old coordinator served 10,000 to 14,000 commits a second with empty manifests, with its loop
saturated, and 3,000 to 4,000 with a million entries on a heavily loaded machine.

- **Network threads** take `send`, `recv` and `epoll_wait` off the loop, and exchange batches of
  bytes with it. The protocol code is unchanged.
- **Arenas** hold each record and page, and replies copy the stored bytes of an edit instead of
  parsing them. `operator new` went from 12% of the loop to 9%.
- **`Manifest::FindEntry`** was 20% of the loop. A B-tree node holds only three entries, and each
  insert descended seven cold levels twice. The manifest now remembers the gap after its last insert.
- **Topology deltas.** Each registration sent the whole topology to every node. A sync now carries
  the changed processes and shards.
- **Checkpoint pages** of 16 KiB an append would need five minutes for a gigabyte, during which
  nothing is trimmed (reasoning). The budget now grows with the record.

With a million entries, on the idle machine, one run with four variants at once:

| variant | inserts a second | p50, ms | p99 | appender, cores |
|---|---|---|---|---|
| before | 14,381 | 30.5 | 82.9 | 1.01 |
| after, without network threads | 18,436 | 25.1 | 53.8 | 0.98 |
| after, with four, but without the gap, the hashed page index, the slack and the 5 ms interval | 31,518 | 14.7 | 29.2 | 1.76 |
| after, with four | 34,179 | 13.3 | 26.9 | 1.74 |

Every "after" binary also has the heap on huge pages, whose share I did not separate.

With empty manifests, one run of 10 s each:

| fault | variant | inserts a second | p99, ms | longest |
|---|---|---|---|---|
| the appender is paused | after, with four threads | 40,128 | 18.7 | 207 |
| 480 nodes register within a second | before | 5,729 | 1,229 | 6,365 |
| | after, without network threads | 6,456 | 1,376 | 6,683 |
| | after, with four | 35,298 | 57.9 | 463 |

So deltas alone did not cure a rack's restart, as I had expected. Each registration's reply still
copies the whole topology. The followers' CPU time suggests that the loop then misses its probes and
the coordinators take over from each other, which network threads seem to avoid.

With 10 million entries, on the idle machine, in one run whose preload had just ended:

| ten seconds | inserts a second | p50, ms | p99 | longest | appender, cores | etcd's database, MiB |
|---|---|---|---|---|---|---|
| first | 31,652 | 14.3 | 28.9 | 63 | 1.71 | 861 |
| second | 30,239 | 15.1 | 34.3 | 47 | 1.71 | 897 |
| the appender is killed | 32,713 | 14.2 | 25.1 | 137 | 1.40 | 905 |
| it restores its state | 30,603 | 14.5 | 34.3 | 182 | 1.59 | 961 |

A coordinator took 3.3 GiB, and an etcd member 2.1 GiB with its mapped database. The run was too
short to show the database level off. An earlier one, at 2,500 to 7,000 commits a second on the busy
machine, stayed at 782 MiB for a minute.

Not built: parsing and serializing on the network threads, a flat encoding of entries, and building
the next record while an append is in flight. By the roofline, the last is what 48,000 needs.

## etcd's size and the restore

- **Compression.** Records and pages are stored with zstd. At 48 shards the database reached 18 MiB
  in 20 s, against 41. etcd also keeps up to 10,000 raft entries in memory, which shrink alike.
- **Compaction** visits every key, so it now runs every 10 s instead of every second. Its gain was
  not measured by itself.
- **Page reads.** etcd 3.4 walks its index to the end of the range for each read, whatever the limit.
  So 123,000 pages, 64 at a time, would be 118 million visits (from my knowledge of its source, not
  measured). The reader now divides large ranges, and reads four at once.
- **Loading.** Four workers build the manifests, each in order of id.

Together they restored 10 million entries in 13.3 s, under the load above. The old code took 2.3 to
6 s for 800,000 (`rack-restart.md`), and was not run at this size. On the busy machine the restore had
not ended after 20 s. That leaves little slack: a restore starts again if its records are trimmed,
which happens 10 to 20 s after it began if appends run at the highest rate.
