# One slow storage machine

A batch waits for every shard. On separate machines, one writer that answered 60 ms late made every
batch take 280 to 375 ms, for good. T15 (one slow machine) asks for a p99 within 1.5 times the steady
one from 3 s on, and no wait above 500 ms.

Numbers are simulated unless noted: one shard at 10,300 events/s, eight gateways, round trips of 2 to 3
ms, and a pause of 10 to 50 ms about once a second on each machine. The steady p99 is 42 ms. A cell is
the p99 from 3 s on and the longest wait, in ms, of one seed.

| the writer has | no verdict | role moves | also hedges after 60 ms | after 150 ms |
|---|---|---|---|---|
| 20 ms of delay | 113 / 141 | 35 / 107 | 34 / 106 | |
| 100 ms of delay | 423 / 458 | 35 / 415 | 35 / 115 | 35 / 219 |
| 3% loss | 53 / 72 | 34 / 65 | | |
| 20 Mbit/s | 35 / 1,672, by a failover | 35 / 402 | 35 / 141 | 35 / 238 |
| 100 ms syncs | 38 / 75 | 35 / 100 | | |
| a seventh of a CPU | 272 / 288 | 34 / 191 | 34 / 102 | |

The p99 after a move is below the steady one only because the next writer has other pauses. With a
slow merger or follower it is 43 to 48 ms, against 44: the quorum then waits for the one fast
follower's pauses.

## Who decides

Each node judges itself, and announces the existing `HEALTH_DEGRADED`. So replicas cannot disagree,
release 1 follows the move, and the writer can drain its chain first. A round trip does not tell which
end is slow, but only the slow machine has no fast link, so one number for each stage is enough.
Messages echo timestamps, which excludes handler time and needs no probe.

## What each change gained by itself

| change | without | with |
|---|---|---|
| Three severe intervals suffice, instead of nine | 20 Mbit/s: 1,520 / 2,000 | 35 / 407 |
| Severe is 25 ms instead of 50 | 20 Mbit/s, longest wait, four seeds: 402, 450, 437, 526 | 291, 368, 437, 400 |
| Retransmissions count | 3% loss is never found: p99 53 | 34 |
| A takeover does not wait for a replica that has yielded | 100 ms: longest wait 451 | 415 |
| A slow replica refuses instead of forwarding | 20 Mbit/s: 4 batches counted as duplicates | None; the same latency |
| Its successor waits for the announcement instead of forwarding | 20 Mbit/s, longest wait, three seeds: 407, 572, 492 | 402, 450, 437 (with the next row) |
| No parts for a follower with a backlog | Follower at 3 Mbit/s: p99 43 | 44: no gain. It only bounds the send queue. |
| A server reports progress at the first large read | 100 ms, worst seed: probe timeouts, longest wait 1,344 | 603 |
| Lookups test a slow replica with a copy | Lookup p99 11 to 17 ms (rarer pauses) | 3 ms |
| Lookups hedge 5 ms after the mean, not after 15 ms | Lookup p99 16.0 | 13.7 |

## Hedged writes: faster, and not kept

Commit c13f11e has two prototypes, and the switches behind these tables.

- **The second replica takes over at once.** It cuts the longest wait to between a quarter and a half,
  and changes nothing from 3 s on. After 60 ms, it also moved the writer twice in 14 s without any fault,
  and one slow writer left 16 quarantine entries. After 150 ms it still left some. To keep it, replicas
  would have to delete losing insert parts after comparing their rows, and tell a slow writer from a
  slow coordinator or an overload, where takeovers only add work. Neither was built. A new way to delete
  parts seemed too high a price for the first second; it is the next step if 500 ms is too long.
- **The second replica accepts only once it is the writer.** It quarantines nothing and gains nothing:
  413 to 463 ms at 100 ms of delay, as before, and 426 to 564 ms at 20 Mbit/s, against 402 to 526. The
  longest waits are for rows that the slow writer already has in flight.

## Wrong guesses and misses

- I expected loss to show in the round trips. A busy connection repairs a loss within one round trip,
  so the replicas see almost nothing, while a gateway's quiet connection stalls until its probe.
- On 48 x 3 separate machines, an idle node was once judged slow at 52 ms. Probably one pause was echoed
  by three heartbeats. Severe intervals now need more samples or a higher latency. Another node was
  judged slow at 10.6 ms against 2.7; I do not know whether it was.
- With 48 x 3 on one busy machine, a CPU margin of 5 ms gave 14 false verdicts in 15 s, one of them at a
  delay of 6 ms. It is now 12 ms, also for round trips that the event loop explains. That run was not
  repeated.
- Two followers that are throttled in the same phase have a short round trip, which made an equally
  throttled writer look slow. A peer's event loop delay now counts for each of its stages.
- With a pause only every 4 s, the steady p99 was 18 to 27 ms and depended on a single pause, and 12 of
  18 cases missed a ratio. The profile now matches the 40 ms of separate machines. On so quiet a cluster,
  3% loss still raised that shard's lookup p99 from 3 to 12 ms, before the shorter hedge delay.
- One of six seeds misses the 500 ms at 100 ms of delay, with 603 ms. The chain fills within 30 ms, and
  the next part holds 190 ms of rows and needs two socket buffers. Pacing the chain should remove that.
- In one of six seeds, a slowdown of all machines still makes one node report itself as slow.
- The estimate did not replace the probe timeout's backoff, which covers peers that are no replicas and
  a cluster that is slow everywhere. Nor did it replace the rules for stalls: a hung sync yields no
  sample, and a verdict needs two peers on release 2.
