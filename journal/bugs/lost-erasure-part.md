# The loss of a part with erasures returned events, and miscounted resends

- **Found by:** an independent model tester.
- **Symptom:** While the part was lost, the resend of an erased event counted as `inserted`. After `accept-loss` the
  events returned, except in a cached scan.
- **Cause:** The writer took the missing erasures as absent. `accept-loss` discarded the erasures that the replicas had
  in memory.
- **Fix:** The gateway counts such rows as uncertain duplicates. The salvage writes a retraction for each stored event
  that a replica's loaded erasures cover, which also changes the key of the scan cache.
- **Test:** `test_count_is_uncertain_while_a_part_with_erasures_is_lost`,
  `test_accept_loss_keeps_the_erasures_that_a_replica_has_loaded`.
- **Cost:** The salvage scans the parts that the erasures may cover. If every replica has restarted, no copy of the
  erasures exists, and the events still return. [No rule can prevent that](../unproven-erasures.md#lost-erasures), so the command reports
  `lost_erasures`. Its last line used to call them events.
- **Regression:** A tester found that 14 of 400 erased events returned if the same command also salvaged their part. The pass
  now starts from a current manifest, and is repeated once every node has finished.
