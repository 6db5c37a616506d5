# Lost insert parts stopped all writes of their shard

- **Found by:** an independent model tester, by reading.
- **Symptom:** With as many lost insert parts as the backlog allows, writes outside their ranges were
  refused too.
- **Cause:** The backlog counted parts that no merge can remove.
- **Fix:** It omits the parts that no reachable replica can supply.
- **Cost:** While they exceed the limit, each write visits the insert parts.
- **Test:** `SeedingTest.LostInsertPartsDoNotFillTheMergeBacklog`.
