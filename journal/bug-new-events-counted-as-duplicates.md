# New events were counted as duplicates

Found by an independent model tester.

- **Symptom.** After a writer's pause of 0.3 s, 50 new events gave `inserted: 0, duplicates: 50`.
- **Cause.** The gateway repeated the rows at the next replica, which found the first attempt's commit.
- **Fix.** Each piece has a random `write_id`. A part travels with the count that each id has inserted, and its
  holders keep those receipts for 15 s. A request that finds only duplicates asks for its receipt in the
  confirmation that it needs anyway, whose quorum includes a holder. Counting every duplicate that is newer than
  the request was rejected: two clients with the same events would both count them.
- **Cost.** About 14 bytes per request in each replicated part, and no further message. Receipts are in memory, so an
  older release, or a restart of both holders between two attempts, still gives the old count.
- **Splits and shard merges.** A new shard inherits the receipts of its predecessors. A receipt cannot be divided
  between two halves, so if they report duplicates, the gateway repeats one shipment's rows with the original id and
  moves the receipt's count from `duplicates` to `inserted`. That costs one small request.
  The first version kept both halves' copies in a merge, so a tester saw each split and merge double the memory
  (`SplitAndMergeKeepOneCopyOfEachReceipt`).
- **One commit group.** A later tester found that a repetition could join its first attempt's group, and so find no
  stored row. Every request that inserts nothing now looks for its receipt.
- **Still open.** A seeded replica gets no earlier receipts, and a split's receipt is not fetched if one half fails.
- **Test.** `WriteCountTest`, `RepeatedWriteCountTest`.
