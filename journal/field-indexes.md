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

### Measured

Three clusters of one shard got the same 7.5 million events at the same time, in three rounds of 80 s. Shipments had 25 events and lived for
seconds, as in the standard load. The cells are the CPU time of all three nodes for an event, in microseconds, from `schedstat`.

| index | first round | second | third | bytes for an event |
|---|---|---|---|---|
| none | 5.82 | 6.53 | 6.96 | 26.4 in parts |
| `order_number` | +0.09 | +0.14 | +0.88 | 0.71, or 2.7% |
| `event_id` | +1.8 | +3.5 | +7.2 | 16.6 |

At 48 x 3 the standard load takes about 26 us for an event. So **an order number costs 0.3 to 3.4% of the cores**, and 5.7% of the nodes' time on this
shard without lookups. The third round's rise is unexplained: a repetition with logging showed no part that was indexed twice.

**A value that is new in nearly every row misses the tenth**, with 7 to 28% and rising. So does an order number whose shipment has an event only every few
hours. The cause is the merges of runs: by a profile they take about 90 ns for a posting, so 17 rewrites on three nodes are 4.6 us. The runs in
memory cut the rewrites by 2.3, and the buckets below make the first sort cheaper, but no function has over a tenth of the profile. What remains is
the limit of three reads, which allows only three runs on the disk.

An index also gets no new run during a merge. At 2.5 TB the largest takes at least 11 minutes, by calculation, and a query then scans up to 7 million rows.

## Pacing a build

`index add` stalled writes for 958 ms at 48 x 3. Each index had a fixed rate of 128 MiB/s, whatever the node's latencies. Worse, the first step of a field's
build scanned, sorted and wrote its whole batch, millions of rows, on all nodes at once. The thread's low priority counts only within its process if
each has a session of its own. The scan also read through the page cache, and so evicted what lookups need.

- A step now takes about 2 ms. The scan stops after any block, and fills 256 buckets of keys, which are sorted one at a time.
- All builds share the [transfers' pacer](seeding.md), so they start at 16 MiB/s, yield to lookups and syncs, and reach 400 MiB/s on an idle node.
  The directory of 20 GB took 200 s instead of 273. The price is that they compete with copies.
- The scan bypasses the page cache.

The CPU time stayed the same, 18 against 17 s for both indexes of 29 million events. A first letter now ends the search for a localized number,
which had been 9% of that profile. These changes were not timed apart.

**That did not remove the stall at 48 x 3.** The longest wait after adding an index on `event_id`, on one quiet machine:

| the nodes' first builds start | longest wait, ms |
|---|---|
| at once, before these changes | 958 |
| over 8 s, as now | 67; 4,325 and 3,441 |
| over 68 s; one run, of the first 45 s | 141, against 75 before the index |

The two bad runs followed an upgrade under load, and the machine had 6 to 12% of idle time. By estimate the 144 builds need 100 core-seconds, and even the
pacer's floor gives each a quarter of a core. The last row is the commit "Spread the first builds of an index over eight times as long", without an upgrade.
It was reverted, because it came too late to be tested: it shifts every simulator seed, and one test then needed a retry. It is the first thing to try again.

Sharing the pacer also slowed throttled copies, as an independent model tester found: a step's 512 KiB are 128 s at 4 KiB/s. Below a `max_transfer_rate` of
16 MiB/s the charge now shrinks in proportion. A heal of 190 MB at 2 MiB/s then ended after 106 s, instead of over 150. With the fixed rate it had taken 70.
