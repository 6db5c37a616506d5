# Aggregates on all shards and several threads

## Problem

A count and an average by status and hour took 143 to 160 s for a full day, by extrapolation: 900 million rows a shard on one
thread, and 48 shards in three rounds of 16. A thread scans 20 to 60 million rows a second, depending on the parts, and its
profile is flat. So the time had to come from concurrency.

## Options

| option | outcome |
|---|---|
| Raise the limit of 16 shards | A reply may have 30 MiB, and all could arrive together. |
| Divide a shard among its replicas | At most three times, and their versions would differ. |
| A fixed share of the hashes for each thread | Every thread would open every wide part, and load its dictionary. |
| A limit on the groups, and a shared queue of scans | Chosen. |

The gateway first asks with a limit of 96 MiB divided by the shards, between 256 KiB and 2 MiB. That bounds the replies, and
also the tables of a replica's workers. A replica that passes it stops at once, and is asked again as before. Workers take
scans of at least 200,000 rows from one queue, the largest parts first, and their exact partial results are merged.

A query over more than 1 GiB of parts reads a block from the page cache if it is there, and otherwise past it.

## Results

Ten million events in one shard, cached, on a machine at a load average of 60. Both ran at the same time, three queries each.

| | ms | million rows a second | a full day, by extrapolation |
|---|---|---|---|
| release 3 | 218 to 224 | 46 | 59 s, in three rounds |
| now | 67 to 71 | 148 | 6 s, in one round |

The threads gave the factor of 3.2, and the one round, which only a unit test has timed, gives another 3. A page still has one
thread for each shard.

A day that is not cached is bound by the disk: it reads whole blocks, 22 GB for a shard. In reads of 256 KiB, with a failed
attempt at the page cache before each and a read for each block list, 3,000 IOPS would not suffice. After its first miss, a scan now
stays past the cache, and reads a section together with its block list. On [the large replica](large-replica.md), extrapolated to a
full day, that takes 42,000 reads and 12 to 15 s at 3,000 IOPS, and 10 to 13 s without the limit, in nine queries each. The old code
was not measured at that size. A later quiet run took 14, 14 and 14 s at 3,000 IOPS, and 10 s without the limit. On 1.4 GB and a busy machine,
in turns, release 3 took 26 to 55 s for each of its three rounds, and this code 4 to 53 s for its one. A scan below 1 GiB, which reads through the cache, takes 320,000 to 340,000 reads for as many rows.
