# Fuzzing and sanitizers

All figures are from a 32-core machine with a load average of 40 to 160.

## Problem

A checksum guards nearly every decoder, so a plain fuzzer tests only the checksum. The code behind it
still meets bad input from a faulty writer, a newer version or a restored quarantine entry.

## Getting past the checksums

| option | use |
|---|---|
| Make `ComputeChecksum` a constant | Rejected without a trial: it is also the shipment hash, so every row would collide. |
| Repair the checksums inside the target | Rows, segments, metadata records, identity files, checkpoint pages, log records and frames. Most targets have a mode byte that turns the repair off. |
| Replace the comparison in the source text | Parts. Repairing their checksum tree needs the decoder under test. One stored checksum in 256 still fails, so salvage sees damage. |

Each target asserts a property: a round trip, the same result for any fragmentation, or that every
indexed read of a part that passes `VerifyRows` agrees with a full scan. The production encoders
write the seeds at start-up, and the run fails if a target rejects one.

All targets are in one executable, and one ASan build serves the fuzzer, the unit tests and the
simulator. A second instrumented build of `src` would cost about 19 CPU-minutes.

## Results

Each of the 18 targets ran for 2 to 8 minutes on one core, about 26 million inputs in all. None
found a bug in the product. Line coverage of the corpora after the first three minutes:

| files | lines covered |
|---|---|
| `row`, `json_number`, `json_text`, `cursor`, `parameters`, `segment_format`, `journal_format`, `metadata_record`, `cluster_state_pages`, `part_verifier`, `row_finder`, `shipment_scanner` | 100% |
| `block_codec`, `page_source`, `part_salvager`, `checkpoint`, `event_parser`, `json_reader`, `timestamp` | 96-99% |
| `part_format`, `http_request_parser`, `frame`, `batch_parser`, `cluster_state` | 85-92% |

That report showed no coverage of the repair endpoints and little of the file name parsers, which
then got seeds and a target.

## Does it find anything?

No finding may only mean a weak target, so six bugs were planted, and fuzzed with CI's input counts.

| planted bug | first targets | with the `block` target |
|---|---|---|
| A run may be longer than its block | missed | found after 42 inputs |
| The time width is unchecked | missed | found after 8,159 |
| The buffer for decoded rows is too small | found by a seed | found by a seed |
| Unknown bits in the presence mask | found after 11,224 | found after 8,318 |
| An unknown quarantine reason | found after 1,563 | missed in 20,000 |
| A log record edits an unknown shard | missed | missed |

- High coverage misled: `block_codec` was at 99%, and two of its checks could still be removed
  unnoticed. In a whole part few mutations hit a block's header, and an overread lands in the next
  page. Hence the `block` target.
- `ScratchBuffer` only grows, which would hide an overrun from ASan. It now allocates the exact size
  in such a build, which also enables libstdc++'s bounds assertions.
- The last bug dereferences a map's end iterator, which neither tool checks. A unit test has that
  input. The row above it shows that CI's short run is a smoke test.

## ThreadSanitizer

The first cluster run gave about 1,400 reports, each involving gRPC or Abseil, which Debian does not
instrument: TSan sees their `memcpy` calls but not their locks. The suppressions name those libraries
and no code of ours. Three kinds of report were in our code, at the tag that passes through gRPC's
completion queue. They were false too, and a release/acquire pair now shows TSan that ordering.

No race was found. With the part cache's lock removed from the read path, the test fails.

## Build cost

CPU-minutes, extrapolated from every 16th of 238 source files, without a compiler cache:

| step | `src` | tests and benchmarks |
|---|---|---|
| clang-tidy | 29 | 27 |
| release build | 12 | 11 |
| ASan build | 19 | 18 |
| ASan build at `-O1` | 18 | 17 |

`-O1` saves too little to differ from the shipped flags. The TSan build compiles only `src`, and the
ASan build leaves out the benchmarks and the mutated simulators.
