# Parsing and rendering events

## Problem

Gateways parse 500,000 events a second, so each 0.1 us per event costs 0.05 cores, and 0.1 ms of the
latency of a 1,000-event batch. The goal was 0.3 us each for parsing and for rendering. Duplicates are
found by comparing rows, so the parser must also map equal values to equal bytes, for good.

## Design (reasoned, not measured)

- **simdjson On Demand, not its DOM.** The DOM converts numbers to 64 bits, and extra fields must
  keep every digit. On Demand exposes the token, but validates nothing that it skips, so the parser
  reads every value. A test mutates valid events and checks against nlohmann-json that nothing
  invalid is accepted.
- **One simdjson document per event.** Indexing a whole body would save the set-up of each call, but
  one bad byte would fail all of it, which rules out `on_invalid=report` and line numbers, and the
  index of a 64 MiB body can take 256 MiB. JSON arrays are therefore cut by a scalar scan of quotes
  and brackets, which is why they are slower than NDJSON.
- **Canonical numbers** are digits and an exponent, never a double. Up to 64 trailing zeros are
  written out, since most JSON libraries read `1e30` as an inexact double but the 31 digits as an
  exact integer. That lets `1e64,` grow 13-fold, so the size limits also apply to the rows.

## What went wrong in libraries

- simdjson 3.0.1's `get_double` has a wrong overflow check for numbers that start with `0.` and have
  more than 19 digits: `0.12345678901234567890123` is read as a different number. Doubles go through
  `std::from_chars` instead.
- Abseil caches each time zone name for good, even one that fails to load, and accepts paths. Names
  are checked against a grammar and against the zone directory first.

## Measurements

`event_benchmark`, ns per event, on a 32-vCPU AMD EPYC with a load average of 55 to 104 from other
work. Each row adds one change to the row above. The six binaries ran alternately, 41 times each.
Cells are minimum / median / maximum. The medians mostly show the other load, so read the minimums,
and treat a difference below about 15 ns as noise.

| change | NDJSON | JSON array | NDJSON with extra fields | rendering |
|---|---|---|---|---|
| first version | 386 / 583 / 781 | 611 / 1014 / 1201 | 806 / 1359 / 1708 | 243 / 377 / 482 |
| short decimals as integer / power of ten | 365 / 468 / 721 | 578 / 699 / 1102 | 814 / 981 / 1678 | 250 / 290 / 454 |
| keys compared as two words | 351 / 398 / 646 | 574 / 630 / 1083 | 764 / 870 / 1554 | 243 / 271 / 437 |
| field readers inlined | 334 / 364 / 616 | 543 / 645 / 1071 | 746 / 899 / 1575 | 255 / 294 / 461 |
| one search per backslash, not per string | 334 / 461 / 670 | 570 / 837 / 1155 | 665 / 942 / 1329 | 255 / 312 / 450 |
| short decimals rendered as scaled integers | 342 / 408 / 732 | 558 / 879 / 1241 | 678 / 1054 / 1444 | 166 / 245 / 308 |

Rendering meets the goal; parsing misses it by about a tenth in its best runs. Its profile is flat:
26% iterating over members and matching keys, 13% simdjson's indexing, 11% doubles, 8% copying strings,
6% searching for newlines and backslashes. A hand-written single-pass parser for flat events might
remove the first two. It was not tried: it would be a second JSON parser to keep correct, for at most
0.07 cores.
