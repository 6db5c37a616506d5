# Part format 3

## Problem

[Order stamps](order-stamps.md) put a time in microseconds beside each row, in a part that had 24.9 bytes an event and a
limit of 26, of which the shipment directory needs some.

## Options

| option | outcome |
|---|---|
| A table from commit versions to stamps in each part | A day has 7 million commits and a full part 5 million rows, so it would save nothing. Not built. |
| A stamp that is the commit version plus an offset, renewed every minute | It needs no bytes, but the order between clusters would be right only to a minute. Not built. |
| A straight line in each block | A block spans a day, and the commit rate varies over it. Not built. |
| Curves in the dictionary | Chosen. |

The dictionary's sample is uniform, because rows are in hash order. One curve predicts the commit version from the event
time, and another the stamp from the commit version. Each knot is the median of 15 rows, which ignores late events. A
curve is kept only if it makes the first 512 rows smaller, so a backfill keeps the deltas of format 2. The writer rounds
its clock down to 16 ms, so a stamp's low 14 bits are mostly zero.

## Results

Bytes for an event after all merges, from `part_lifecycle` with three million events, which are committed 100 at a time.

| data | format 2, log indexes | format 2, stamps in microseconds | format 3 |
|---|---|---|---|
| five minutes of a busy shard | 24.19 | 27.58 | 23.85 |
| spread over 21 hours | 25.62 | 30.25 | 25.50 |
| the same, arriving with an exponential lag of 60 s on average | 25.64 | 30.28 | 26.27 |

So the stamps had cost 3.4 to 4.6 bytes. They now cost nothing unless the lag varies, because the first curve saves what
the second takes. Real feeds may lag more, and a full-size day was not measured. The curves take about 3% of a merge's time.

At the event rate and with the 2,083 live shipments of one of 48 shards, format 3 takes 22.57 bytes and format 2 takes 22.95. The
shipment directory adds about 0.2 by calculation, since such a shipment is in one part. It adds 0.5 to 1.0 if shipments live a week.
A later run of `part_lifecycle` gave 22.92, and a cluster's directory of such shipments 0.27, so 23.2 in all.
The last two rows above are then over 26, and nothing was tried for that.

## The CPU time of encoding

At 700,000 events a second, 4 x 3 took 7.05 CPU seconds for a million events on a busy machine: 1.56 in etcd and the
coordinators, 2.98 on the event loops, 0.39 for insert parts on workers, and 1.65 in merges and their checks. No function
had more than 4%. A row is encoded three times there, for about 0.5 us each, and decoded four times.

Each change below was timed beside its predecessor on one processor, as the sum of an insert, two merges and their checks.

| change | gain |
|---|---|
| `-march=x86-64-v3` for the part layer | Within the noise. Not kept. |
| Bisecting the curves for a whole block in step | None: the compiler had turned the mask into a branch, in both forms. Not kept. |
| The first 32 bytes of a pattern in its table entry, and one lookup for a location | None by itself: the slot's and the entry's cache misses remained. |
| With those prefetched, the rows of a merge prefetched, and `__builtin_unpredictable` in the curves | 7 to 8% |
| Blocks of up to 256 rows in large insert parts | 7% of their encoding, and 12% of their bytes |

Insert parts of plain rows would save about 0.6 us more, by estimate, but add 230 bytes of disk writes to an event's 450. The
next step would be a merge that copies codes between dictionaries, without forming rows. Neither was built.
