# Merging a timeline

## Problem

A lookup merges one shipment's rows from many parts. Most timelines have about ten rows, and at
30,000 lookups a second a thread hand-off would cost more than the lookup. A few may have millions of
rows, and must neither block the event loop nor use unbounded memory.

## Options (reasoning, not measured)

- Collect everything and sort: unbounded.
- A k-way merge of cursors: holds a decoded block for each part, and parts offer a visitor, not a
  cursor, for shipments.
- A bounded heap of the first `limit + 1` rows. Once it is full, its last key narrows the time range
  passed to the remaining parts. Parts are visited in time order so that this happens early.

The heap was chosen. The size limit evicts from the same heap and leaves the evicted key as a bound.
Without that bound, a small later row could enter after a large earlier one was evicted, and the
cursor would skip the large one.

A lookup starts on the event loop with a budget of 256 KiB, in which a part or a row costs 256 bytes
plus the row's size. If it exhausts the budget or would block, it starts again on a worker. Resuming
instead would save at most one budget of work, and was not built.

## Measurements

`query_benchmark`, CPU time, memory-backed parts, one run on a 32-core machine whose load average was
above 50, so the figures are noisy.

| case | time |
|---|---|
| 4 rows in 4 parts | 2.3 us |
| 4 rows in 128 parts | 4.9 us |
| 4 rows in 1,024 parts | 34 us |
| a page of 1,000 from the middle of 1,000,000 rows | 100 us |
| the same, when all 1,000,000 rows have one time | 14.9 ms |

The last case misses the goal. `ShipmentScan` seeks by time only, so equal-time rows before the cursor
are decoded and skipped. Memory stays bounded and the work runs on a worker. The fix belongs in the
part reader: a start key with the tie breaker, and a binary search over the blocks of that time.
`data-cliffs.md` has the result.

## Export windows (reasoning, not measured)

Selecting a whole shard for each 1 MiB page would pin 20,000 parts each time. A page instead ends its
window with the narrowest part that contains its first hash, and lets at most 16 more parts begin
inside it. With hash-sliced days that is one part for each day.
