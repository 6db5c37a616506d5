# Part format 2

## Problem

Format 1 missed three targets: T11 (at most 25 bytes for a merged event), T12 (40 million rows a second
for an average by status and hour, 400 million for a count for one customer) and T18 (about one disk
read for each day that holds a shipment, with caches of 1.3% of the data). Rows also needed a commit
version, for equal event times in commit order and a change feed.

Its blocks have 64 rows, so every dictionary and Zstandard frame starts from nothing, index and filters
are 2.8% of the data, and a scan reads and checksums every column.

## Method

`loadgen --dump 3000000 | build/part_lifecycle` stores the events as insert parts of 100 rows and merges them in
three tiers. All times are CPU times on a 32-vCPU EPYC virtual machine with a load average of 80 to 180.
The same binary varied by up to a factor of 1.7 there, so ranges are over three alternating runs.

| tier | bytes for an event | write, ns | lookup, us | by status, M rows/s | one customer, M rows/s |
|---|---|---|---|---|---|
| format 1, insert | 161.8 | 315 to 342 | 2.9 to 4.0 | 7 to 9 | 16 |
| 40,000 rows | 131.5 | 724 to 786 | 6.1 to 6.9 | 19 to 22 | 33 to 38 |
| 320,000 rows | 100.3 | 496 to 613 | 4.9 to 6.1 | 19 to 26 | 37 to 56 |
| all | 63.0 | 587 to 854 | 14.5 to 15.4 | 28 to 37 | 85 to 102 |
| format 2, insert | 84.4 | 521 to 707 | 4.1 to 5.6 | 14 to 19 | 20 to 26 |
| 40,000 rows | 55.7 | 867 to 1,314 | 6.3 to 10.3 | 25 to 34 | 34 to 43 |
| 320,000 rows | 34.8 | 551 to 841 | 5.1 to 8.1 | 32 to 37 | 80 to 90 |
| all | **24.9** | 454 to 732 | 9.3 to 13.3 | **40 to 64** | 191 to 332; with the block test below, **317 to 432** |

T11 is met with almost no margin, and T12's second half only in the better runs. Other data, after all merges:

| data | format 1 | format 2 | lookup, us |
|---|---|---|---|
| the same, starting at 22:00 instead of 04:00 | | 24.9 | 11 |
| the same at 10 events/s, so that a shipment spans days | 90.5 | 30.4 | 6, 11 |
| 600,000 events, so the part has a row filter | | 25.6 | 9 |
| those with 12 words of free text and measured coordinates | 134.9 | 62.6 | 7, 23 |
| those with three extra fields | 110.7 | 42.9 | 7, 24 |
| 520,000 events in the shapes of carriers' feeds, mostly extra fields | 84.1 | 53.5 | 5, 13 |

Format 1 still uses LZ4 at these sizes, and format 2 Zstandard. That explains some of the gain, and the
slower lookups of text.

## Design

**Blocks of 1,024 rows with random access.** Column pages for a whole section would scan best, but cost a
lookup a read for each column. A block of 25 KB is one read, and bit-packed arrays decode only the
shipment's rows. Blocks of 256 rows cost 0.7 bytes more, and 3.3 instead of 1.9 ns for a row of one column. A
block of free text ends early, so a lookup decompresses about 12 KiB. The pages that a lookup needs besides the
block take 1.6% of the 75 MB above, of which the four dictionaries are about a third. By calculation a full
part needs 1.0%. Shipments that span days need more filters: 2.2% in the second data set.

**Patterns with packed suffixes** are one mechanism for UUIDs, tracking numbers, customer ids and
descriptions such as "Left on trailer 3306". A plain dictionary would need 23,000 descriptions.

**One dictionary for each part**, trained on its first rows and then fixed. A growing dictionary would be
written last, so a truncated part would lose every row. The fixed one is first, with a copy at the end. For the
2.9 million rows of the main day:

| sample | dictionary | bytes for an event | location | description | coordinates |
|---|---|---|---|---|---|
| none | | 31.05 | 3.26 | 3.68 | 2.29 |
| 1 MiB | 24 KB | 27.48 | 2.30 | 2.85 | 0.93 |
| 16 MiB | 148 KB | 24.28 | 0.67 | 2.15 | 0.04 |

The other columns of the last row: UUID 15.29, commit version 2.18, time 1.71, shipment id 0.87, status
0.49, customer 0.21, weight 0.18, carrier 0.07, order version 0.00. The 2% of late events, alone in
their days' parts, add 0.66. Predicting the commit version from the time is the next gain; it was not tried,
nor were Zstandard dictionaries.

**Prefixes with their own checksums** let a scan read a few columns of a block. Counts for one customer, in
million rows a second, each from single runs under different load:

| step | rate |
|---|---|
| one prefix of 4.5 KB; copying it took about 2.3 of the 2.5 ns that the target allows for a row | 105 to 134 |
| a first prefix of 300 bytes, no row loop for a block without a match, XXH3 with the widest vectors | 191 to 332 |
| testing a block's packed ids against the value, without formatting them | 317 to 432 |

The customer has 0.2% of the shipments. The last step gains nothing for one that is in every block.

**Insert parts use the same codec.** With warm caches, encoding 100 rows takes 440 instead of 81 ns for each,
which looked like a reason to keep format 1's rows. The whole system says otherwise. One shard with three
replicas, 41,667 events/s and 2,500 lookups/s for 20 s, one binary, alternating:

| cluster version | node CPU for an event, us | disk writes for an event, bytes |
|---|---|---|
| 1 | 12.6, 11.8, 10.6 | 1,205, 1,215, 1,222 |
| 2 | 11.2, 11.6, 10.8 | 451, 471, 436 |

A longer run adds merge tiers, of about 75 bytes each. The peak rate of one writer was not measured.

**Stamps.** The first version let an insert part's rows inherit a version that each reader supplied, with a
digest that was linear in it. The writer can choose the version before it encodes, which removed all of that.

## What failed

- I blamed the encoder's time on dependent stores, and rewrote it to work column by column on batches of rows.
  I expected a factor of two. Inserts gained 3%, and merges 0 to 11%. The profile is flat: about 35 ns for each column.
- A multiplication instead of the 128-bit shift in `ExactSum`: the compiler turned it back into the shift.
- The location column did not load its prefix, so a scan of only `city` used an earlier block's bytes. The test
  read the shipment ids first, which loaded it. A test now scans each column alone.
- Sections of 8,192 rows left nothing to salvage from half of a small part. Small outputs have 2,048 again.
