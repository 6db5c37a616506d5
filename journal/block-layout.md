# Block size and layout

## Problem

A lookup reads a few rows of a block, and prefers small, row-major, uncompressed blocks. A scan reads
one or two fields of every row, and prefers large columnar ones. `part-format.md` chose the sizes with
warm caches, and compared no other layout.

## Both layouts

The commit "Try row-major blocks, a hash index and a bit-sliced index" has both layouts for every
compression, and a scan of one field. Both keep the uncompressed key columns. The row layout adds an
offset for each row, so a read skips nothing.

`part_benchmark`, 200,000 rows. Each cell is columns / rows, the median of three runs, with six
benchmark processes and no other work on the machine. A hit starts with cold processor caches, and
single runs of it differ by about a quarter. The scan counts the rows with one status.

| compression | rows per block | bytes per row | encode, ns per row | decode and verify, ns per row | scan, ns per row | hit in memory, us | hit in a file, us |
|---|---|---|---|---|---|---|---|
| none | 16 | 146 / 148 | 109 / 74 | 77 / 84 | 28 / 32 | 6.8 / 4.9 | 13.6 / 9.1 |
| none | 32 | 143 / 146 | 115 / 74 | 71 / 106 | 28 / 33 | 8.5 / 5.1 | 14.8 / 11.5 |
| none | 64 | 142 / 145 | 111 / 73 | 85 / 71 | 25 / 29 | 9.5 / 6.3 | 13.3 / 12.1 |
| none | 128 | 141 / 145 | 74 / 71 | 72 / 77 | 24 / 29 | 11.0 / 6.7 | 14.8 / 12.3 |
| none | 512 | 140 / 144 | 80 / 76 | 78 / 77 | 23 / 27 | 18.5 / 10.6 | 21.9 / 19.2 |
| LZ4 | 16 | 109 / 111 | 256 / 373 | 153 / 186 | 83 / 70 | 8.7 / 6.4 | 11.3 / 8.6 |
| LZ4 | 32 | 102 / 105 | 255 / 393 | 147 / 158 | 85 / 72 | 9.7 / 10.4 | 9.3 / 13.7 |
| LZ4 | 64 | 97 / 100 | 256 / 364 | 145 / 170 | 63 / 74 | 14.5 / 14.5 | 16.7 / 17.9 |
| LZ4 | 128 | 93 / 97 | 276 / 363 | 125 / 148 | 66 / 62 | 21.3 / 17.4 | 20.1 / 23.1 |
| LZ4 | 512 | 87 / 95 | 268 / 338 | 103 / 128 | 72 / 55 | 45.8 / 39.3 | 57.5 / 39.3 |
| Zstandard | 16 | 91 / 94 | 873 / 1138 | 367 / 377 | 389 / 378 | 19.7 / 17.6 | 16.8 / 19.6 |
| Zstandard | 32 | 83 / 87 | 615 / 656 | 329 / 289 | 278 / 292 | 22.2 / 26.4 | 20.6 / 21.9 |
| Zstandard | 64 | 76 / 81 | 494 / 581 | 309 / 242 | 210 / 173 | 29.4 / 27.8 | 26.6 / 27.3 |
| Zstandard | 128 | 73 / 78 | 483 / 675 | 267 / 208 | 178 / 178 | 42.2 / 38.0 | 35.4 / 34.2 |
| Zstandard | 512 | 66 / 73 | 423 / 601 | 248 / 173 | 149 / 143 | 104.0 / 97.1 | 87.3 / 90.4 |

## Decision

- **Uncompressed blocks use rows.** They are the insert parts and first merges, which take most hits and
  live for seconds, so scans hardly meet them. With 32 rows, a hit is a fifth to two fifths cheaper, for 2% more bytes.
- **Compressed blocks use columns.** Decompression dominates a hit, so rows gain nothing consistent, and they are 2
  to 11% larger and mostly slower to compress.
- **The sizes stay: 32 rows, and 64 with Zstandard.** Blocks of 16 rows changed a hit by about as much as the noise, and
  double the index. With Zstandard, 512 rows would make a scan 29% cheaper and a hit three times as
  expensive.

No size or layout brings a scan of old data near 25 ns a row: it decompresses and verifies every field.
That needs a compressed stream and a checksum for each column, which is a new format.

## Wrong guess

My first run of this table was at a load average of 120. It showed no gain for a hit in a file, so I
removed the row layout. The quiet run above disagreed, and a cluster confirmed it:

| 8 x 3, both at the same time, three profiles | reading the parts, us for a lookup |
|---|---|
| columns | 15.1, 13.8, 12.9 |
| rows in uncompressed blocks | 13.4, 13.1, 10.9 |

That is only about 0.05 core at 48 x 3.
