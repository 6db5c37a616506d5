# New events were counted as duplicates

**Status.** Fixed by [`Idempotency-Key`](../write-counts.md), and the test passes. A repeat without a key is a
[limit](../../docs/guarantees.md#limits), and a gateway of release 3 ignores the key
(`test_repeat_through_a_gateway_of_release_3_keeps_its_counts` is expected to fail).

Found by an independent model tester.

- **Symptom.** After a writer's pause of 0.3 s, 50 new events gave `inserted: 0, duplicates: 50`.
- **Cause.** The gateway repeated the rows at the next replica, which found the first attempt's commit.
- **Fix.** Each piece has a random `write_id`. A part travels with the count that each id has inserted, and its
  holders keep those receipts for 15 s. A request that finds only duplicates asks for its receipt in the
  confirmation that it needs anyway, whose quorum includes a holder. Counting every duplicate that is newer than
  the request was rejected: two clients with the same events would both count them.
- **Cost.** About 14 bytes per request in each replicated part, and no further message.
- **Splits and shard merges.** A new shard inherits the receipts of its predecessors. A receipt cannot be divided
  between two halves, so if they report duplicates, the gateway repeats one shipment's rows with the original id and
  moves the receipt's count from `duplicates` to `inserted`. That costs one small request.
  The first version kept both halves' copies in a merge, so a tester saw each split and merge double the memory
  (`SplitAndMergeKeepOneCopyOfEachReceipt`).
- **One commit group.** A later tester found that a repetition could join its first attempt's group, and so find no
  stored row. Every request that inserts nothing now looks for its receipt.
- **Missing receipts.** A move, a restart or a pause of over 15 s leaves a quorum without the receipt,
  and a receipt cannot be divided if one half of a split fails. Copying receipts to a seed would cover only the move.
  Instead the writer names the runs that can be holders. If a write is repeated after a lost reply or a timeout, finds only
  duplicates, and those runs are not the ones of its first attempt, its events are `unsaved` in a 503, which claims no count.
  That costs a retry, also for a real resend. Refusing after any failed attempt failed a resend during a move without a
  fault (simulator seed 175). Counts beside an older release, and those of a restore, which repeats its rows itself, stay inexact.
- **Test.** `WriteCountTest`, `RepeatedWriteCountTest`, `UncertainCountTest`,
  `test_new_events_are_not_duplicates_after_their_shard_has_moved`.
- **Extra replicas.** Among four or five replicas, the quorum that confirms duplicates need not include a holder, so another
  tester's new events counted as duplicates. There, a repeated write that finds no receipt is now `unsaved`, which costs a
  retry for a real resend too (`RouterReplicaCountTest`, `test_repeated_write_is_no_duplicate_beside_a_fourth_replica`).
- **Proxies.** The manual's HAProxy repeated a write whose reply was lost, so its client saw only duplicates. It now repeats
  no batch that it has sent (`test_haproxy_recipe_repeats_a_query_that_a_stopping_node_drops`). nginx has no health checks, and
  needs the repetition to hide restarts. It now sends its `$request_id` as `Waybill-Request-Id`, and every node derives the
  `write_id` from that and the rows, so the repetition finds the receipts (`test_write_that_nginx_repeats_counts_as_inserted`).
  That costs a checksum of the rows. The metrics count the repetition as duplicates, since the first node has counted the
  events, unless the second node had to repeat the write too.
- **Left in release 3.** The repetition may find no receipt beside an extra replica, after 15 s, or if a split, a shard merge or the replacement of the holders' runs
  lies between the two attempts (`test_write_that_nginx_repeats_after_16_seconds_counts_as_inserted`). A node cannot answer
  `unsaved` there, as it does for its own repetitions: nginx sends the same bytes in each attempt, so it would have to
  refuse every resend. Receipts that last for nginx's read timeout would take twenty times the memory, and not cover a split.
- **Review.** An independent model reviewer found that the test of a moved shard passed on any error, and without a
  repeated write. It now requires a commit before the pause, a moved replica, and every event as inserted or unsaved.
