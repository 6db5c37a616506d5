# Part format 1

## Problem

One format serves 100-row insert parts and 128 MiB files. A lookup probes 100 to 300 parts on the
event loop and finds rows in about a dozen. Every write is checked against every part that overlaps
it in time. Each row is merged and verified about six times. The goals were a few nanoseconds for a
filter miss, a few microseconds for a hit, and 0.3 us per merged row.

All figures are CPU times from `part_benchmark`, on a 32-vCPU AMD EPYC virtual machine that other
builds kept at a load average of 17 to 83. They are noisy: runs of one binary differed by up to a
factor of two. Unless stated otherwise they are medians of three interleaved runs. Sizes are exact.

## Block size and compressor

200,000 rows, 3.5 for each shipment, in a file in the page cache.

| compression | rows per block | bytes per row | encode, ns per row | `VerifyRows`, ns per row | lookup hit, us |
|---|---|---|---|---|---|
| none | 16 | 146.4 | 61 | 75 | 1.8 |
| none | **32** | 143.4 | 62 | 74 | 2.2 |
| none | 64 | 141.8 | 63 | 64 | 2.9 |
| none | 128 | 141.1 | 71 | 64 | 3.9 |
| LZ4 | 16 | 109.0 | 246 | 108 | 2.5 |
| LZ4 | **32** | 101.7 | 248 | 107 | 3.2 |
| LZ4 | 64 | 96.7 | 245 | 98 | 4.9 |
| LZ4 | 128 | 92.9 | 254 | 100 | 8.4 |
| Zstandard 1 | 16 | 91.3 | 771 | 316 | 6.4 |
| Zstandard 1 | 32 | 82.5 | 582 | 263 | 9.5 |
| Zstandard 1 | **64** | 76.2 | 458 | 205 | 11.8 |
| Zstandard 1 | 128 | 72.9 | 467 | 174 | 20.3 |

Other settings, with 32 rows per block, one run each:

| setting | bytes per row | encode, ns per row |
|---|---|---|
| LZ4 acceleration 1 (the default), 4, 8, 16 | 102, 110, 120, 131 | 322, 198, 243, 135 |
| Zstandard level -5, -1, 1, 3 | 108, 97, 83, 80 | 318, 425, 803, 838 |

Acceleration gives up size about as fast as it gains time, and the negative Zstandard levels are
slower than LZ4 at a similar size. So there are three settings. Insert parts and the first merge are
not compressed, because they live for seconds. The middle tiers take most lookups, and use LZ4.
Zstandard is for merges above 256 MiB, whose outputs are most of the disk. Its hit is slow, but by
then one part holds what eight parts held.

The first policy used 64-row LZ4 blocks, and Zstandard from 32 MiB. That put 12 us hits on data that
is a minute old, and its 640,000-row merge cost 0.64 us per row (one run) against 0.41 now.

## Merges: the goal is missed

| inputs | output | bytes per row | us per row (three runs) |
|---|---|---|---|
| 100 x 100 rows, in memory | none | 157.7 | 0.45, 0.54, 0.68 |
| 8 x 10,000 rows | LZ4 | 120.5 | 0.41, 0.43, 0.49 |
| 8 x 80,000 rows | LZ4 | 103.0 | 0.40, 0.41, 0.57 |
| 8 x 640,000 rows | Zstandard | 65.4 | 0.54, 0.55, 0.60 |

These include creating, writing, syncing and removing the files. By `perf`, the kernel is 40% of the
first line; in the second, LZ4 is 33% and the kernel 24%. The transposition itself is small: a cell
has the same bytes in a column as in a row, and short cells are copied with one fixed-size move.
Dictionaries and packed UUIDs should shrink both the compressor's and the kernel's share, but that is
not measured.

The profile also showed that `std::ranges::copy` from `const char*` to `char*` is a plain loop in
libstdc++ 12, not a `memcpy`. It was about 5% of the first merge, and a sixth or more of
`BlockDecoder::DecodeRows`. Both places call `memcpy` now.

## Filters

A miss costs 4 ns in a memory-backed part, and 24 to 44 ns in a file, where it takes the cache's
mutex and follows three pages. The latter misses the goal. These figures include false positives, and
have warm processor caches.

The first probe built all four masks and tested them without a branch. It took 10 ns per part, since
baseline x86-64 has slow variable shifts. Testing two words first gave 7.7 ns in the next run, and
4.2 ns later; the load changed between these runs, so the gain is uncertain.

| duplicate check of a new row of a known shipment | per row | bytes per row |
|---|---|---|
| with the row filter | 37 ns | 101.7 |
| shipment filter and key columns only | 1,090 ns | 100.5 |

The row filter is 30 times faster for 1.2 bytes a row. Parts of a million rows omit it: they are old,
so only late events reach them. Confirming a resent row costs 1.7 to 2.3 us.

## Choices that were reasoned, not measured

- **Three index levels.** With only a footer and sections, a 128 MiB part would have a footer of
  about 55 KB, which every cold lookup would read and 20,000 parts could not cache.
- **Filters per section.** The writer can size each one exactly while it streams, and a lookup loads
  one page.
- **Slots instead of a hash table.** A cached page holds the slots of its children, so a hit follows
  pointers under one lock, and destroying a part frees its entries without a search.
- **No shipment ids in the index.** Entries have a fixed size. Colliding hashes only add candidate
  blocks; the tests construct real XXH3 collisions. The cost: rows of one shipment with one time
  cannot be told apart by the index, so a duplicate check may read all of their blocks.
- **Cell size per cell.** One size for a whole merge would let a narrow, dense input cut a wide,
  sparse one into an output for each shipment.
- **The merger compares each row with a copy of the previous one.** Comparing digests would be
  cheaper, but a user could construct a collision and block a merge forever.
