# An idle cluster refused its only query

- **Found:** By an independent model tester.
- **Symptom:** With twelve shards on three nodes, one large aggregate got a 429 on every attempt, and so
  did four small concurrent ones.
- **Cause:** The calls of one query competed for the memory and the 16 slots of a node.
- **Fix:** A call that is refused while it overlaps others of its query is queued again, with fewer at a
  time. The calls of one query take one slot.
- **Cost:** A node may hold up to 16 calls for each of its 16 queries, within the same memory.
- **Test:** `OnlyQueryIsNotRefusedForItsOwnMemory`, `CallsOfOneQueryCountOnceOnANode`.
