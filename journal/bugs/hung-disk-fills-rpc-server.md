# One hung disk made healthy nodes refuse writes

- **Found by:** an independent model tester.
- **Symptom:** After 30 s, a node that did not know the new writer refused every write to a shard with a
  quorum.
- **Cause:** The handlers of insert parts waited for the sync without a deadline, and took all 8,192
  slots of the RPC server. Routers took that server's refusal for an overloaded writer, and tried no
  other replica.
- **Fix:** The wait ends after 3 s, when the writer has given up. A refusal of the RPC layer
  (`IsSaturated`) sends the router to the next replica; releases 1 and 2 word it alike. The coordinator
  client still stops at it: coordinators have no disk, and the others would forward to the same
  appender.
- **Tests:** `SeedingTest.InsertPartOnAHungDiskDoesNotHoldItsRequest`,
  `RouterTest.WriteSkipsAReplicaWhoseRpcServerIsSaturated`.
