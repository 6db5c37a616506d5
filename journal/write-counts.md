# Counts of a repeated write

## Problem

Equal events are one event, so a repeated write finds only duplicates. Release 3 keeps a receipt for 15 s, which tells a
gateway's own repetition what its first attempt inserted. New events still counted as `duplicates`:

- after a repetition by a proxy or by `ingest`, which the gateway took for a new request;
- in a restore or a salvage, which repeat their rows themselves;
- after a failure that the gateway judged, by its duration of under 1.5 s, to have stored nothing.

The cause is one: a missing receipt was taken for proof that no attempt had committed.

## Options (reasoned, not measured)

| option | verdict |
|---|---|
| Define `duplicates` as "stored when the last attempt arrived" | A weaker promise. |
| Store the write id with each row | Exact through everything, but 8 bytes a row for a count, and a new part format. |
| Log the receipts | At 48 shards, every batch adds 48 of them to etcd. |
| Infer from the topology that a quorum has every receipt (release 3) | Needs special cases for restarts, moves and extra replicas, and a first attempt whose time is known. |
| Each replica says for how long it has missed no receipt | Kept. |

## Choice

A replica follows its manifest's edits. An insert for which it has no receipts, or a manifest from a journal, a snapshot or a
predecessor, starts its history anew. So does the end of a generation of receipts, which bounds the memory. The writer
returns the longest history among itself and the peers that confirm the duplicates. The gateway has one rule: without a
receipt, duplicates are certain only if that history reaches back to the first attempt. With an `Idempotency-Key` that may
have been 75 s ago, on another node.

Otherwise the response is a 200 with `uncertain_duplicates`. Release 3 answered 503 with `unsaved`, although the events
were saved, and the client's resend then got the same doubtful count without a mark.

The write id covers the key, the body, the shard's range and the piece's index. An earlier version covered the rows, which
differ between two attempts if an event expires in between.

A receipt is not divided at a split. The gateway's own repetition still finds the inherited one, and a client's is uncertain.

The seeded test found a history that began after a write and still exceeded the write's age, by 14 ms in 15 s: the replica's clock
was fast. The gateway now adds 2.5% to the age.

## Restores

A resumed task reads other batches than the lost one, so receipts cannot serve it. The coordinator marks a range's first attempt, and
a later one calls its duplicates uncertain, apart from rows that the shard provably lacked before the restore. A cancellation
first tells the tasks to stop, and collects their counts. A range without that answer makes `inserted` a declared lower bound.
`quarantine restore` notices a restarted job by its `run`.

## Cost

Receipts are kept for 90 to 180 s instead of 15, in two hash tables of at most 400,000 entries each. A key costs one checksum of the body.
For 75 s after a split or a restart of a whole shard, a real resend with a key is called uncertain.

## Tests

`RepeatedWriteCountTest`, `UncertainCountTest`, `test_write_counts.py`, `test_load_balancers.py`.
