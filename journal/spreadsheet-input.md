# Ambiguous numbers, damaged ids and the command's own CSV

## Problem

Trials of release 1 stored `1.250` kg from a German file as 1.25, stored rounded ids in all but
one spelling, and ingested `query --csv` as altered copies. Reading the parser showed one
more: the epoch time `1.77272E+12` was accepted, almost an hour off. Respelling the sample files
afterwards showed no further misread number, id or event time. The options were reasoned, not measured.

## Decimal marks

| option | verdict |
|---|---|
| Infer the mark from the file | No: it gives other rows than release 1 did, and differs between batches. |
| Refuse `1.250` everywhere | No: ordinary comma-separated files have weights in grams' precision. |
| Refuse it only beside a decimal comma | Not alone: a German file of whole weights has none. |
| Refuse it with any other delimiter, and beside a decimal comma otherwise | Kept. |

The last rule spans batches, so the command applies it too, and reads a regular file to its end before
it sends the first such weight. `decimal_comma=false` states the point because release 1 accepts that
parameter, so a feed can add it before the upgrade.

## Ids

A refused real id is also a lost event, so only forms with a positive sign of damage are refused, and
`check_ids=false` exists. Ids that end in zeros after the 15th digit are not refused: one real id of 22
digits in ten million does. Lost leading zeros cannot be seen at all.

## The marker

A new encoding of cells would have changed the output for its readers, and a quoted empty cell as the
empty string does not survive tools that quote everything. So the cells stay as they were, and the
marker is an added column whose cell lists the exceptions of its row.

## Cost

`event_benchmark`, ns per event, the minimum of 80 runs on a saturated machine: NDJSON 383 before and 389
after; CSV 336 and 412.
