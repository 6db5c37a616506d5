# A repeat with a key counted new events as certain duplicates

- **Found:** An independent model tester, after a split of a large batch's shard, and after a shard merge.
- **Symptom:** 4,000 new events got `inserted: 2142, duplicates: 1858`, without `uncertain_duplicates`. After two restarts, a repeat missed the third replica's receipt.
- **Cause:** Any receipt was taken as proof for all rows, although it may be that of a smaller piece or of a later attempt. The writer also dropped the vote after the quorum.
- **Fix:** With a key, the remaining duplicates are certain only if a replica's history covers the window. While none does, the writer waits for the other votes.
  The write id stays, because a repeat may go through release 4.0.
- **Test:** `WriteResultTest`, `RepeatedWriteCountTest.RepetitionWaitsForTheOnlyReplicaWithItsReceipt`.
- **Cost:** For 90 s after a split or after two restarts, a write with duplicates waits for the slowest replica, for at most 100 ms.
