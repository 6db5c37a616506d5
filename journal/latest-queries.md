# Queries over each shipment's last event

**Problem.** "No scan in 48 hours" needed `group_by: shipment_id`, which fails above 100,000 groups, and could not
return the last event's other fields.

**Options.**

| option | why not, or why |
|---|---|
| A table of current states, kept by the writer | `where`, `from` and `to` choose which events compete, so one stored state does not answer. It would cost every write. |
| A merge of all parts in row order | It holds a decoded block of every overlapping part, and builds every row before the filter. Not built. |
| Windows of hashes | Chosen. Each part is scanned by columns, with the existing filter. Only a shipment's last row in a block is built, and only if no newer one is known; the newest parts come first. |

A window holds at most 2 MiB of last rows. It shrinks from its upper end when it passes that, and the next one is sized
from the last one's peak. The first has about 4,096 stored rows, so that a short page is cheap.

The surviving rows become a `ColumnBatch` again (`RowColumns`), so `latest_where` and the aggregates are the code of any
query. `match` uses the same class, with an array's objects as rows.

**Pages.** The key is the shipment alone, so a new event cannot move a shipment across a cursor. Hash order means that the
first shard may fill the page. Asking all shards would waste all but one reply, and asking one at a time would make a
selective query as slow as the sum of the shards. Each round therefore asks twice as many as the last.

**Negation.** A value such as `"12,5"` may or may not be a number. The filter keeps such a row and fails if no other
condition removes it. `ne` and `match` keep that third state, so the negation is refused exactly where the condition is.

**Figures.** 10 million shipments with two events each, on 2 x 3 nodes of a busy machine, one run each. The counts equal
those that the generator's rule gives.

| query | time |
|---|---|
| Count by status, over latest events; over all events | 9.0 s; 0.3 s |
| One customer's shipments in exception (3,334) | 1.5 s |
| Every undelivered shipment without a recent scan (5.7 million), as CSV | 37 s |
| The first 100 | 0.2 s |

The one node that was checked peaked at 88 MB. Building each winner's whole row is probably most of the first figure; a
query that names few fields could keep only those. Not profiled.

`benchmarks/cluster/latest_queries.py` compares every returned row with SQLite's. For 10 million shipments with one to three random
events each, on 2 x 3 nodes, both answers were equal, and no node exceeded 113 MiB. That single run was at a load average of 150 to 200 on 32 cores:
187,032 shipments of one customer in exception took 24 s, and 2,116,879 without a recent scan 132 s.
A second run, with new random events and at a load average of about 100, was equal too: 187,944 shipments in 6.7 s and 2,117,915 in 27 s, within 110 MiB.
