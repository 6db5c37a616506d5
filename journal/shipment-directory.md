# The shipment directory

## Problem

A lookup without `from` probed one filter for each stored day. With 100 days and caches of 1.3% of the data, that took
130 to 345 disk reads, even for an unknown shipment, and 3,000 IOPS answered about 50 of 625 lookups a second.

## Options

The chosen one and longer periods were built, and are [compared below](#against-parts-of-a-week).

| option | outcome |
|---|---|
| Keep the filters in memory | Rejected. They take 10 to 55 GB for 2.5 TB, and the probes still grow with the days. |
| Filters transposed across days | Rejected. They need one size, and the parts differ. |
| Merge finished days into longer periods | Rejected. The probes still grow with the retention, and a query of one day reads a week. |
| A map from a shipment to its days | Rejected. Each day then costs a block list and a block, unless 9 GB of block lists stay in memory. |
| **A map from a shipment's hash to its blocks** | Chosen. One read for each run, and one for each part that holds the shipment. |

The directory is local and derived. It lists the parts that it covers, and excludes only those, so no commit, merge or
split has to update it, and nothing can make it stale. The price is that each node builds its own, also after seeding,
and that any damage starts it again.

Runs are merged once the reads that a merge would have saved equal its cost, and always down to three. During a build
from old data there are up to twelve, so that they are not rewritten for each batch. The parts of a day that still gets
inserts wait for an hour, because merges would replace their addresses.

Release 3 does not know the files, so they exist only from cluster version 4.

## Figures

One shard with 100 days and 43 million events, written by release 3. Shipments live a week. Each node has 1 MiB of
`cache_mib`, and the page cache holds 1.3% of its parts and indexes. Disk reads for each item, from one run:

| | release 3 | with the directory |
|---|---|---|
| timeline of an old shipment | 290 to 345 | 11.1 |
| of a recent one | 204 to 219 | 9.8 |
| of an unknown one | 130 to 153 | 0.7 |
| latest event of an old, a recent and an unknown shipment | | 2.0, 1.7, 0.7 |
| the same for each of 100 old shipments in one request | | 5.6 |
| a late event of a stored shipment | | 1.1 |
| a resent recent event, and an old one | | 2.0, 3.9 |

The second column also has the footers, section lists and dictionaries in a cache of their own, and no read-ahead. The
directory took 0.63 bytes for each event, and 9 CPU seconds on each node to build.

A second run, with 2 MiB of cache, counted the days too: an old shipment took 10.5 reads for 8.2 days, and a recent one
9.5 for 5.9.

The build has a low priority. At a load average of 170 it had not finished when the measurement began, and a timeline
took 18 to 71 reads. All answers were right. Two more such runs had 32% and 85% of the rows covered, and took 25 and 46 reads.
After a start, the build had also waited 15 s for the days to become idle. It now begins at once.

[A replica of 20 GB](large-replica.md) with a complete directory stays within 3 reads plus the days.

## Against parts of a week

The second design gives a shipment fewer parts: merges separate rows by weeks instead of days. The commits are "Try parts of a week,
so that a shipment is in fewer of them" and "Try parts of a week without the shipment directory".

Three clusters ran at the same time, once, each with 100 days and 8.6 million events through the write path, 1 MiB of `cache_mib` and
a page cache of 1.3% of the parts. The directories were complete, and their files stayed cached. All answers were right.

| disk reads | directory | weeks | both |
|---|---|---|---|
| an old shipment, of 8.5 days | 4.1 | 13.5 | 3.0 |
| a recent one, of 6 days | 2.8 | 11.4 | 2.9 |
| an unknown one | 0.0 | 4.5 | 0.0 |
| the latest event of an old one | 1.4 | 5.8 | 1.1 |
| parts | 36 | 28 | 28 |

Weeks alone miss the bound of 3 plus the days already at this size, where the cache holds most filters, and their probes grow with the
retention. They also made an aggregate over one day of 2.6 MB read 13 to 15 MB, and expiry would rewrite a week's parts daily.

The first column flatters the directory, and its aggregate read 86 MB: a merge separates only 16 days, and these merges spanned more, so
most parts had several days. With 43 million events it took 10.5 reads, and release 3 read 17 MB for a day of 15 MB. So weeks beside the
directory would save about two thirds of a timeline's reads. The standard load fits 3,000 IOPS without that, while an aggregate over an
uncached day is already at its 15 s. The parts stay daily. A comparison at three times the size did not finish on the busy machine.
