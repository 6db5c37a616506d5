# Restarting a rack of nodes with 20,000 parts each

The target: 40 nodes of a 40 x 3 cluster restart at once, under load and with cold caches, and are all
ready within 15 s, with a number of coordinator requests that does not depend on the part count.

All figures come from one 32-vCPU virtual machine that ran compilers and other clusters at the same
time, with a load average of 30 to 260. Counts and CPU times are dependable. Latencies are upper
bounds, and the 40-shard runs used a fraction of the standard load.

## Result

Seconds until all 40 nodes were ready, in every run of `benchmarks/cluster/rack_restart.py`'s cases:

| evicted | load factor | load average | one rack | with all coordinators | two replicas of 10 shards |
|---|---|---|---|---|---|
| the nodes' file contents, before the changes below | 0.25 | 30 to 60 | 1.6 | 5.8 | 1.7 |
| the nodes' file contents | 0.25 | 150 to 200 | 4.1, 4.7 | 10.4, 10.4 | |
| the whole machine's pages, inodes and directories | 0.1 | 120 to 220 | 3.5 | 14.9 | 4.1 |

No answer was wrong. No request failed, except 16 in the first row's last case, which outlasted their
35 s timeout: the script then kept the shards down for 15 s, and the cold lookups described below
slowed the recovery. In that case the ten shards refused writes retryably and the others saved them.

Not shown: the standard load, and acknowledgements that are unaffected by the rack's return. In the
second row they stalled for 2 to 4 s around the start; in the run that was examined, etcd was starved
of CPU time from just before it. Dropping the whole machine's caches also makes the running replicas
and etcd cold, which stalled writes for 7 s in the last row's first case, starting before the restart.

## Getting 2.4 million parts

Ordinary ingest with a tiny target part size would sync each file on three replicas. At about 6,000
synced files a second that is over six minutes; this was estimated, not tried.
`waybill_part_generator` instead encodes parts with the production writer, puts them into the stopped
nodes' directories, and commits an insert and a merge for each day through the real coordinator. It
took 20 s for 40 shards at a load average of 30.

The shape matters more than the size. A replica's day is about 200 hash slices, so 20,000 parts are
98 days and a lookup probes about 98 of them; 200 parts are one day. Each slice of a day has one
part, which the merge policy leaves alone. Two replicas share files by hard links, and the restarted
rack has its own.

The scaled-down parts are kinder than real ones in one way: their indexes and filters all fit in the
64 MiB cache. Those of 2.5 TB would not, and that case is not measured here.

Deleting the files took longer than creating them. The file system is mounted with `discard`, so each
unlink waited for the disk: over six minutes serially, and 160 s with a process for each directory.

## What was slow

Start-up itself was never the problem. The first run had all 40 nodes ready in 1.6 s, with file
contents evicted but inodes cached. The trouble came after that.

### Cold lookups

A restarted replica got a third of the lookups at once, and each read 98 cold files in sequence.
Hedging is limited to a tenth of the reads, so the rest queued. With 40 shards at a quarter of the
load, lookup p99 was 2 to 5 s for most of the next 20 s, with 11,204 client retries. The reads
probably saturated the disk that the other replicas sync to: the one-second ack p99 went from about
80 ms to between 300 and 700 ms.

| option | outcome |
|---|---|
| Load every footer before reporting ready | Not built. Start-up would grow with the part count, and the shard would lack a replica for longer. |
| Let gateways avoid slow replicas | Not built. Each of 120 gateways sees about five lookups a second for a shard, and would have to learn it separately. |
| Let the replica decline, and warm up in the background | Built. |

A replica declines a lookup that needs 16 or more unread files if the gateway has another replica to
ask. It repeats such lookups in the background, one at a time and for a quarter of the time, so it
loads the pages that are in demand and slows down on a busy disk. Once one takes at most 5 ms it
admits them again. If all replicas are cold, the last one answers, at the cost of two more hops.

Two shards at the standard load, one rack restarted, the builds alternating and differing only in
this:

| | lookup p99 of the run, ms | lookup p99 from 3 s after the start, range of one-second values | ack p99, ms |
|---|---|---|---|
| never declining | 24.3, 18.2, 17.2 | 8 to 27 | 60, 36, 33 |
| declining | 13.3, 10.8, 11.9 | 7 to 18 | 108, 33, 35 |

The p99 before the kill was 8 to 15 ms in these runs, so the restart no longer shows in it. With 40
shards the retries fell from 11,204 to 34 and 206, although the machine was far busier; those runs
also had the next change.

### Updates that looked small

The coordinator paces large manifest updates, but counted an edit as one entry. The first start after
generation asked for 196 edits with 20,000 entries, 120 times at once. The appender missed its probes,
and the coordinators took over from each other about 20 times in 10 s. An edit now counts as its added
entries. Removed entries are not counted, because they would make an ordinary insert merge a paced
update.

### Retries of refused snapshots

A node that was refused a snapshot asked the other two coordinators, which forwarded to the same
appender, and began again after 20 to 60 ms. By the code, that is 75 requests a second for as long as
the snapshots ahead of it take, which grows with the part count. It now asks one coordinator, at the
heartbeat rate. Only the result was measured:

| idle restart of a rack | most requests from a node | heartbeats that fit in the same time |
|---|---|---|
| 4 nodes, 2,000 parts, with journals | 17 | 17 |
| 40 nodes, 20,000 parts, with journals | 19, 21 | 20, 22 |
| 40 nodes, 20,000 parts, each needing a snapshot | 28 | 30 |

### Event-loop stalls

CPU time on a node's event loop with 20,000 parts, from `perf`:

| work | when | time | change |
|---|---|---|---|
| Comparing the directory with the store | every minute | 16 ms | Names are parsed on a worker, and the comparison pauses every 512 files. The new steps were not timed. |
| Building the part index | start-up, before serving | 17 ms | None. |
| Copying the manifest for a journal rewrite | start-up, and when the edits outgrow the snapshot | 0.8 ms | None. |
| Merge planning | ten times a second, on the merging replica | 20 ms in a minute | None. |

### Coordinator restore

Restoring 800,000 entries took 1.6 to 1.9 s of CPU time in a coordinator and 0.8 s in etcd, with a peak
RSS of 280 MB. That was the worst case, a replay of the generator's records before a checkpoint round
had completed; over a quarter of it was the set that assigns entries to checkpoint pages. Elapsed time
was 2.3 to 6 s with etcd's files cached. Writes wait for it when all three coordinators restart, and
it is the first thing to speed up if that case misses the target.

## 20,000 parts against 200

Two shards at the standard load, both clusters running at the same time, in two runs. The first
seconds, in which the caches fill, are left out of the ranges of one-second p99 values.

| parts | lookup p50, ms | lookup p99 | ack p50 | ack p99 | cores of six nodes | node RSS, MiB |
|---|---|---|---|---|---|---|
| 200 | 0.38, 0.49 | 3 to 24 | 12.4, 12.4 | 15 to 68 | 0.48, 0.62 | 37, 48 |
| 20,000 | 0.55, 0.70 | 2 to 9 | 12.8, 13.3 | 14 to 39 | 0.73, 0.89 | 97, 104 |

The p99 values differ by less than the noise. The cost is CPU time: cache misses in 98 filter probes
and in pinning 98 parts, about 0.1 ms a lookup. At 30,000 lookups a second that would be 3 cores. A
filter that covers a slice's old days together would remove it. The 4,096 cached descriptors did not
show in the profile, because a lookup that the filters exclude needs no descriptor.

## At the standard load, without other work on the machine

One run of `258798a`; `docs/performance.md` has the table. All nodes were ready after 2.1 s, 8.4 s
with the coordinators, and 1.8 s with two replicas of ten shards. Two things remain:

- Acknowledgements waited up to 1.4 s in the two seconds in which the rack started, against 0.1 s
  before. No write was refused. The 40 starting nodes share the CPUs and the disk of the other 80
  here, and I did not separate that from a cause in the protocol.
- etcd's memory grew from 427 to 914 MiB over four runs and then stayed there. My guess is the raft
  entries that it keeps for slow followers, which carry checkpoint pages.

With `--drop-caches` on another machine of the same kind the times were 4.0, 13.8 and 2.6 s, again with
no failed request. The case with the coordinators has only 1.2 s to spare.

A run on an oversubscribed host, whose virtual CPUs waited 2,537 s in 321 s, could not carry the load:
the rack was ready in 3.1 s, but latency grew to 17 s, and the case with the coordinators did not
finish within its 25 s of load.

## The stall at a rack's return

At 48 x 3 on one machine, writes waited 1.1 to 1.3 s when a rack returned. These figures are from a busy machine.

The slowest commits of a 12 x 3 run, from the writers' logs, took 380 to 440 ms, 0.6 s after the start. No stage stood out:
115 to 265 ms behind earlier parts, 40 to 120 ms for the syncs, 80 to 150 ms for the coordinator, and up to 55 ms for an
encoding that normally takes under one. None was repeated. So no step waited for the returning nodes; all were slow.

The simulator agrees. With a machine for each process and `MakeTypicalCosts`, the longest wait after the return is 60 to
71 ms in three seeds, against 44 to 98 ms before the failure (`RackReturnTest`). I had expected the 16 concurrent fetches
to delay the donors, and to need a limit. They do not, and have none.

What a returning node took from a shared machine, at one shard's standard load:

| resource | each node | 48 nodes | change |
|---|---|---|---|
| Writes before it serves | Nearly all of its three segments of 4 MiB, rewritten in place | About 0.5 GB, which the commits' syncs have to flush | Only the last write of each segment can be in doubt. A mark in the padding shows where it starts. |
| Reads before it serves | 12.6 MB | 0.6 GB | None: the scan for damaged headers needs every block. |
| CPU time beyond the steady rate | 0.13 s, of which a fifth zeroes huge pages and a fifth loads 70 libraries | 6 s, within half a second | None. Spacing the starts in `local start` was written and dropped: real machines return at once. |

Rejected on paper: no rewrite at all, because a virtual disk may lose a block whose flush has failed although direct reads
return it; and a limit on the size of a write, which would cap the throughput of a slow disk.

**No gain is shown yet.** At 12 x 3 under the standard load, on twelve CPUs at a load average of 40 to 60, the longest wait
after the return was 243, 397 and 2,163 ms with this change, and 181 and 148 ms in release 3. The third run was profiled, and
other clusters ran beside it. The new build also had relays, and in its first two runs the slowest commit explains only 150
and 260 ms of the wait. Two further causes are known from the code and the logs, and are not changed:

- A returning etcd member needs a new leader (`etcd-launcher.md`). Its launcher asks for the transfer about 0.3 s after the
  start, in the middle of the burst, and without holding the appends as the appender does. The appender moves the leader back
  1.5 s later. The launcher could wait for fast commits, or ask the appender for the transfer.
- A gateway that found a node unreachable by a lookup uses it as a relay again as soon as it listens.

Three alternating runs of 9b3dce0 and 3755a782 on a quiet machine, longest waits in ms:

| | release 3 | now |
|---|---|---|
| 48 x 3 at half the load: the rack's loss | 217, 200, 256 | 268, 268, 225 |
| its return | 232, 166, 156 | 153, 118, 182 |
| 24 x 3 at twice the load with an equal backlog: the return | 692, 414, 684 | 688, 1,401, 5,865 |
| cores that the host took during those | 0.4, 0.0, 1.4 | 0.1, 0.9, 4.3 |

Release 3's stall of over a second did not occur there, so the rewrite of the segments is not confirmed as its cause. The
return at the peak is traced in `peak-season.md`.
