# A stalled shard made gateways refuse the other shards' events

- **Found by:** an independent model tester.
- **Symptom:** With one replica down and a second whose syncs took 4 s, gateways refused whole batches
  with a 429. The healthy shard stored 3% of the events instead of 53%.
- **Cause:** A full write window refuses a batch for all of its shards, and the window of a shard that
  acknowledges nothing stays full.
- **Fix:** If a stalled shard has acknowledged nothing for 5 s, only its own events are unsaved, in a
  503.
- **Cost:** A client that resends the whole batch makes the other shards check duplicates.
- **Tests:** `RouterTest.ShardThatAcknowledgesNothingFailsAlone`.
