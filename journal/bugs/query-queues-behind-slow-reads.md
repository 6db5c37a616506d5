# A query timed out beside one replica with slow reads

- **Found:** As a lead of an independent model tester; reproduced with 32 shards on three nodes.
- **Symptom:** While each read of one follower took 400 ms, a query exceeded its timeout of 16 s.
- **Cause:** Each shard's call left the slow node only after a slice of its own. The slices ended just within the
  stall timeout, so they counted as progress, and ran two at a time.
- **Fix:** When one call leaves for slow reads, the node skips the queued slices of the others that may leave and have
  run for less than a stall timeout.
- **Test:** `test_query_leaves_all_shards_of_a_slow_disk_together`.
