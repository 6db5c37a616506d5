# Repair: finding damage, healing it, and full disks

The core replaced a copy only after a read had met a bad checksum. That left four gaps: damage that
nothing reads, a writer that makes clients wait for its own repair, parts that survive only in a
quarantine, and disks that fill up.

All timings come from a 32-vCPU virtual machine whose load average was between 100 and 230 from other
work. They show that the mechanisms work; they do not establish the latency targets. An option without
a number was rejected by reasoning, and not built.

## Reading the disk, not a cache

A verification must see a file that was removed or replaced under a cached descriptor, and a scrub must
not evict the pages of lookups.

| option | verdict |
|---|---|
| A buffered read through a new descriptor | It checks the page cache, and fills it. Kept for the check after a read error, which must see what the read saw. |
| `posix_fadvise(DONTNEED)` around the read | It evicts the hot pages of exactly the parts that lookups use. |
| `O_DIRECT` through a new descriptor | Chosen. Segments already need it, so it cost one open mode. |

A part in a segment is served from memory, so only its record on disk can be wrong. The store now keeps
each record's offset; scanning the 4 MiB segment for each of about 100 such parts would read 400 MiB.

## Pacing

A fixed 3 MiB/s covers 2.5 TB in 9 days, but 144 small nodes on one machine would read 432 MiB/s for
ever. So a pass also takes at least an hour, and the fixed rate applies only above 10.5 GiB. A pass
descends through the part ids, because an ascending one would follow the new parts and never end.

At that rate a removed file, whose descriptor keeps working, would go unnoticed for days. A directory
listing finds it within 5 s, or a minute with 20,000 parts.

A verification is idle for three times as long as each read took, so it backs off on a busy disk.
Concurrent verifications share their reads. Joining a running job would have been simpler, but it
would miss damage behind that job's position.

## Giving up the writer role

The first idea was to make a damaged replica unable to commit. With a part that is damaged on all three
replicas, that stops the whole shard. So health (normal, degraded, disk full) only orders the
candidates for writer and merger, and refuses nothing. A replica is degraded from the read error on,
before the damage is confirmed, and for 2 s after the last sign. The roles are sticky, so they do not
move back. In the runs below, a peer took over 22 and 25 ms after the first damage was confirmed.

`benchmarks/cluster/repair.py`, 4 shards at the standard load, 30 s for each case, data on tmpfs, one
run. No request was retried or failed, and no answer was wrong.

| case | ack p99 | worst 10 s p99 | longest wait | time to heal or verify |
|---|---|---|---|---|
| steady | 21 ms | 24 ms | 31 ms | |
| every part merged away | 33 ms | 52 ms | 106 ms | 0.3 s |
| every part missing | 32 ms | 45 ms | 70 ms | 1.6 s |
| every part corrupt | 73 ms | 86 ms | 102 ms | 2.6 s |
| verify | 50 ms | 61 ms | 92 ms | 1.2 s |

Three cases miss the bound of twice the steady p99 here. The machine's load average rose from 104 to
195 during the run, so the cause is unknown. On the shared disk the same script measured a steady p99
of 1,393 ms, and 35 ms in the verify case.

With 20,000 small parts on tmpfs, all corrupted on the running writer of one loaded shard, `verify`
healed them in 38 s. The worst one-second ack p99 meanwhile was 115 ms.

## Rows from a damaged part

The index follows the blocks, so a truncated part has no footer. Blocks have no checksum of their own,
but each block list holds them, and its 64-byte entries are easy to recognize. The salvager searches
for them wherever the chain is broken. One field is not covered: the entry's earliest time, from which
the rows' times are counted. The latest time confirms it, except when both are overwritten alike in a
block whose rows have one time. So 0 and -1 are refused. In the test that flips every third byte of a
part in turn, no flip loses more than one block.

Not built: assembling an intact part from three copies that are damaged in different blocks.

## The reserve

| option | verdict |
|---|---|
| A fixed size | 4 GiB refuses everything on a 100 MB disk; 16 MiB cannot hold a large merge. |
| A share of the capacity | A small cluster on a large, mostly used disk could never write. |
| A quarter of the node's own data, from 16 MiB to 4 GiB | Chosen: merges grow with the data. |

Nodes that share a file system do not know each other's reservations, so `ENOSPC` remains possible and
is an ordinary failed write. That includes a sync: its file is discarded or gets no more records, so
nothing later depends on the lost pages. An I/O error from a sync still ends the process.

With one shard under load on 300 MB file systems, filling the writer's disk caused no visible
stall: the one-second p99 stayed between 26 and 61 ms, as before. Filling all three for 5 s gave
retryable refusals, a longest wait of 5.3 s and no failure.

## An unreadable segment at start-up

Skipping the file would hide its readable records, and writing zeros over the bad block would destroy
data if the error was transient. The node quarantines the original, and continues with a copy of the
readable blocks.

## Latency while healing, on a quieter machine

Three runs of `repair.py` at 4 x 3. Each cell is the worst 10-second ack p99 and the longest wait, in
milliseconds. The bounds are twice the steady p99, and 250 ms.

| run | steady | merged away | missing | corrupt |
|---|---|---|---|---|
| idle machine | not captured | not captured | 11, 17 | 12, 29 |
| beside `coordinator_faults.py` on the same disk | 20, 29 | 34, 58 | 23, 36 | **174**, 202 |
| beside a build and the simulator | 24, 26 | 24, 43 | 25, 32 | 38, 77 |

The second run missed the p99 bound. Its one slow second came 22 s after the replica had healed, at
about the time when the other scenario ended and deleted its data; until then no second was above
24 ms. The third run checked that explanation by leaving out the other cluster. It supports it, but
does not prove it.
