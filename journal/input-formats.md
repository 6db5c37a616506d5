# CSV, compression and the shared record reader

## Problem

The node read uncompressed NDJSON and JSON, and `waybill ingest` had its own line splitter, which
could not cut a JSON array. Adding CSV, gzip, zstd and UTF-16 to both would have given two
definitions of a record and of a line number. A compressed body can also be a thousand times smaller
than what it expands to, and so can CSV, whose rows each store the names of their extra columns.

All timings are from a 32-vCPU AMD EPYC with a load average of 50 to 100 from other work.

## Design (reasoned, not measured)

- **One incremental reader.** `RecordReader` decodes 128 KiB at a time and yields records. A plain
  request is borrowed, not copied. The node never holds a decompressed body: it keeps the compressed
  bytes, the rows and one event of text. The command rebuilds small bodies from the records, and maps
  their lines back to the file. A fuzz target checks that the sizes of the pieces change nothing.
- **Parsing in steps of 2 MiB.** The budget belongs to the event loop, so a worker returns after each
  step and the request reserves the rows that it extrapolates. A bomb of valid events is thus refused
  with a 429 after one step if memory is short, and cannot occupy a parse thread for long.
- **A cell's meaning never depends on other rows.** Inferring the decimal separator from the file
  would accept more, but the command's batches and a single request would then disagree. `1,250` in
  `weight_kg` needs a parameter.
- **The delimiter is the one that yields the two required columns,** which needs no statistics.
- **A half-closed client is probed.** A FIN does not say whether the client still reads. The node
  sends the `HTTP/1.1 ` that starts every response: a closed socket answers with a reset, which
  cancels the request as before.

## Parsing speed

`event_benchmark`, ns per event of 330 bytes, minimum / median / maximum of 15 alternating runs.

| input | before | first version |
|---|---|---|
| NDJSON | 311 / 459 / 590 | 341 / 529 / 801 |
| JSON array | 518 / 835 / 1109 | 405 / 646 / 797 |
| CSV | | 307 / 450 / 576 |
| CSV in UTF-16 | | 516 / 832 / 997 |
| NDJSON in zstd | | 585 / 889 / 1107 |
| NDJSON in gzip | | 1113 / 1571 / 1854 |

Arrays gained because the scan takes the parity of 16 bytes' quotes at once, and looks at single
bytes only at brackets and backslashes.

**NDJSON lost about a tenth,** to the search for CR as well as LF and to the added layers. Over 81
runs each:

| line search | ns per event |
|---|---|
| before: `memchr` for LF | 333 / 531 / 692 |
| 16 bytes at a time | 357 / 599 / 763 |
| two calls of `memchr` ("Inflate gzip with ISA-L, and search NDJSON lines with memchr") | 359 / 577 / 771 |
| 64 bytes at a time (kept) | 353 / 569 / 729 |

I expected `memchr` to win the loss back, and it did not. The remaining 20 ns are 0.01 cores at
500,000 events a second.

**gzip was the worst gap.** zlib took 85 ms for 35 MB of events, and ISA-L 33 ms. In the benchmark,
ISA-L alone took gzip from 1118 / 1583 / 1901 to 693 / 951 / 1077. libdeflate was not tried, because
it cannot stream. The fuzzer then found within 40,000 inputs that ISA-L leaves `avail_in` at -1 after
an invalid distance, so its counters are ignored after an error. Sanitizers cannot see into its
assembly; 3 million damaged streams with guard pages around the input, output and state caused no
fault, and no inconsistent counter without an error. The target `gzip_member` compares it with zlib.

## Through a cluster

`benchmarks/cluster/input_formats.py --shards 2`, in ms. Each cell has a run with zlib and a run with
ISA-L, so the rows without gzip show the noise. Requests are medians.

| input | request of 1,000 | request of 150,000 | file of 900,000 | its CPU time in the command |
|---|---|---|---|---|
| NDJSON | 13, 15 | 422, 389 | 1989, 1846 | 450, 330 |
| NDJSON in gzip | 18, 14 | 603, 416 | 2099, 1339 | 1130, 660 |
| NDJSON in zstd | 17, 14 | 566, 450 | 2279, 1188 | 720, 840 |
| JSON | 17, 14 | 598, 414 | 2083, 1130 | 400, 420 |
| CSV | 14, 13 | 304, 618 | 1553, 1445 | 210, 320 |
| CSV in gzip | 15, 16 | 440, 341 | 1943, 2776 | 680, 590 |

The noise exceeds the differences between the formats, except in the command's CPU time.

A JSON array of 3 million events and 830 MB, on one line and in zstd, took
56 MiB of RSS and 9.6 s, while one node was killed.

## Memory

The budget bounded the live bytes, but not RSS. The first case of `test_input_limits.py`, 24 clients
with oversized chunked bodies, showed that at once. Each change below stands alone.

| version | peak RSS in that case | in later cases on the same node |
|---|---|---|
| neither | 386 MiB; 527 MiB if every client retries until its 413 | no lower |
| `madvise` on each buffer above 3 MiB ("Return the pages of large request buffers to the kernel") | 174 MiB | 126 to 240 MiB |
| tcmalloc releases its free pages when a large buffer is freed and they exceed 32 MiB (kept) | 158 to 187 MiB in six runs | 43 to 212 MiB |

With `madvise`, smaller free blocks stayed resident, so the level rose from one burst to the next.

Two weaknesses of the upload rules were found by reading. Two idle connections that announced 80 MiB
made every other request with a body get a 429 for 30 s; and a fast start earned credit, so a client
could send 63 MiB and then trickle for an hour. Now credit does not accumulate, small requests have
8 MiB of their own, and a 429 shortens the timeout of stalled uploads to 2 s.

## Spellings of real files

About 200 respellings of four small files showed one silent difference that was not a change of
content: a header in capitals gave the extra fields other names, so no event was a duplicate of the
clean file's. Lowering every name would rename `eventID`, so names are lowered only if a required
name has capitals.
