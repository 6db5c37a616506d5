# The load generator

## Problem

It has to check every answer at 500,000 events and 30,000 lookups a second, in bounded memory, without
hiding stalls.

## Decisions (reasoning; the alternatives were not built)

- Events are generated again instead of stored. The event id looks like a random UUID but encodes the
  index, so the state is eight bytes for each batch: its acknowledgement time.
- A token covers the batches recorded before it was read. Acknowledgement times are made strictly
  increasing under the token's lock, so one time comparison serves tokens and the staleness bound.
- Writes and lookups use separate threads, so that generating a batch delays no lookup.
- Ten-second windows go by completion time. Grouping by scheduled time would keep a histogram open for
  every second with a pending request.

## What failed

The first dispatcher suspended only when the next request was not yet due. Sockets are written after
the current event, so a thread that was behind generated its whole in-flight limit before it sent
anything. This was found by reading the code after a run on an oversubscribed machine acknowledged
nothing for three seconds; how much of that delay it caused was not isolated. The dispatcher now
suspends before every request.

## Measurements

Against a stub server that acknowledges every batch and returns empty timelines, so that returned
events are not compared. One 8 s run each, on 32 cores with a load average near 80 from other work;
the latencies mostly show that contention and are omitted.

| offered events/s, lookups/s | achieved | driver CPU |
|---|---|---|
| 500,000; 30,000 | 498,511; 29,911 | 1.7 cores |
| 1,000,000; 60,000 | 990,494; 59,430 | 2.9 cores |

Peak memory at the first rate was 20 MB after 2.5 s. Against a real 4 x 3 cluster, the export of four
million events was verified at about 500,000 a second; whether the gateway or the checker limited that
was not determined.
