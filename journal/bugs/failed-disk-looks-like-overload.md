# A shard without a quorum made nodes refuse other shards' events

- **Found by:** an independent model tester.
- **Symptom:** With one replica down and a second disk hung, the healthy shard stored 17 to 42% of its
  events.
- **Cause:** The hung replica counted toward the quorum, so each write waited for seconds. Routers took
  that for overload, and refused whole batches.
- **Fix:** A replica whose disk probe times out does not count, so the shard refuses writes at once, 5 s
  after the hang.
- **Tests:** `test_shard_without_two_working_disks_refuses_writes_as_without_a_quorum`.
