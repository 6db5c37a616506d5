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

The match is costly, probably because a column scan does not use the directory's addresses: it reads the footer, the
lists and the dictionary of each part that holds the shipment, past the cache.
