# A shard merge left the new shard without a quorum

- **Found by:** an independent model tester.
- **Symptom:** Two writable shards became one that refused writes until a backlog had been copied.
- **Cause:** The cutover tested each shard's ready replicas alone, but a successor is ready only where
  both predecessors were.
- **Fix:** It waits for two nodes on which both are ready.
- **Tests:** `SchedulerTest.ShardMergeWaitsForAQuorumThatIsReadyInBothShards`.
