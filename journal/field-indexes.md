# Indexes on declared fields

## Problem

A query for a purchase order or a container number scanned every day: hours for a replica of 2.5 TB.

## Options

None of the rejected ones was built.

| a value maps to | outcome |
|---|---|
| A filter in each part | Rejected. It costs a read for each day, and adding a field rewrites every part. |
| Blocks or rows | Rejected. Every merge would make its postings obsolete, so each event would be parsed once for each tier. |
| Rows of a second table, sharded by value | Rejected. A write would commit in two shards. |
| **The hashes of its shipments** | Chosen. The [directory](shipment-directory.md) then finds the blocks, and the query's own filter decides. |

Such a posting is true whichever part holds the row, so the outputs of a merge inherit the coverage of its inputs, and
each event is parsed once. It also repeats for most events of a shipment, and is stored once. An erased or expired
event leaves only hashes, which cost a read and match nothing.

The index is not on the commit path: a query scans the rows that it does not cover yet. A value with over 4,096
shipments on a node is stored as "any shipment", which bounds a page, and such a query scans.

Keys must be equal whenever the filter's values are, so `"7"` and `7.0` share one. The unit tests compare the index
with the filter.

## Figures

One run on the directory's 100 cold days, with an index on `event_id`. That is the costliest field, since every event has
its own value. A value that a shipment's 25 events share was not measured.

| quantity | measured |
|---|---|
| size | 17 bytes for each event, or 48% of the parts |
| build | 1.3 CPU seconds for a million events on each node |
| a value without a match | 2.0 disk reads |
| a value with one match | 50 disk reads and 2.7 MB |

The match was costly because a column scan did not use the directory's addresses: it read the footer, the lists and the
dictionary of each part that holds the shipment, past the cache. It now reads only the addressed blocks, and starts those reads
together. On 20 million events, one run each, an order's query went from 13.5 to 6.2 reads and from 380 to 143 kB.

## An order number on 20 GB

[The large replica](large-replica.md) has one order number for each shipment of 12 events. Three runs:

| quantity | measured | target |
|---|---|---|
| size | 1.49 bytes for each event, or 4.2% | 10% |
| a value without a match | 3.9, 1.05 and 1.05 reads; the first run overlapped the build's last merge of runs, to judge by its 907 kB | 3 |
| a value with a match | 7.5, 6.0 and 6.6 reads, for 7.2 days | |
| p99 | 3 to 13 ms | 100 ms |

A value that differs in each event cannot reach 10%, which is 2.6 bytes: naming one of 90 million blocks takes 3.3. By
calculation, 48-bit shipment hashes and days relative to the page would bring its 17 bytes down to 9. That was not built.

## The cost of staying current

With shipments that live a week, nearly every row of a batch is a new posting, and only the oldest runs remove the repeats. So
the merges of runs dominate, which no short run shows. A model of the merge rule, for 100 days of batches of 200,000 rows:

| runs that a probe reads from the disk | runs in memory | bytes written for each event |
|---|---|---|
| 3 | none | 666 |
| 4; any number | none | 426; 365 |
| **3** | up to 16, **64** and 256 MB | 374, **289** and 244 |

A run of up to 1/1,024 of the oldest one, 60 MB there, now stays in memory. That still is 17 rewrites, so at full size one index
probably costs a quarter of the cluster's cores, and not a tenth. Fewer rewrites need more runs on the disk, each with a filter
in memory. A shipment that lives for minutes has one posting, and costs a twenty-fifth of this.

During a build, a run is merged once the later ones have cost eight times its size, and not once. In the model, 200 batches are
then rewritten 2.6 instead of 6.5 times, and 27,000 batches 7 instead of 22 times. The pace of a merge now follows its postings:
by bytes, those of a field were charged eight times as much as the directory's. A shipment's adjacent rows with equal extra
fields are parsed once. These three were not timed by themselves.
