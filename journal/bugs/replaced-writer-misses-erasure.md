# A replaced writer counted the resend of an erased event without `erased`

- **Found:** By a review. 1,600 random seeds never showed it. A script does in 20 of 20: the writer loses its links to the coordinators and to its successor, keeps the one to the third replica, and gets the resend right after the erasure's acknowledgement.
- **Symptom:** `duplicates` was 1 and `erased` 0. The event stayed erased.
- **Cause:** A batch of duplicates commits nothing, so nothing showed that the writer's manifest was up to a second old. A repeated check also ignored a new erasure that covered only rows which it had found stored.
- **Fix:** The two replicas that confirm the duplicates say whether they know an undecided or later erasure; one of them held it. The writer then syncs and counts again. A shard with more than three replicas always does, since two pairs need not overlap.
- **Rejected:** A sync for every such batch is simpler, but adds a round trip to a coordinator to each replay.
- **Test:** `ReplacedWriterTest`, `RowBatchTest.CountsAnErasureOfARowThatAnEarlierCheckHasFoundStored`.
- **Cost:** That round trip for a batch of duplicates beside an erasure in flight, or during a move. A replica of 4.0.0 does not report its erasures.
