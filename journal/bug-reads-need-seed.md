# Without a coordinator, reads needed a seeding replica

- **Found:** By an independent model tester.
- **Symptom:** With all coordinators and the target of a move down, every default read of the shard
  failed, although its three replicas were ready.
- **Cause:** The replicas' agreement needed every peer, since a seed may have been promoted, and may have
  acknowledged a write, without their knowledge.
- **Fix:** A seed reports that it is complete only after another replica has heard so. If every replica
  last heard that it lacks parts, it cannot have been promoted, and the agreement omits it.
- **Cost:** One heartbeat before a promotion, and cluster version 3. A seed that was already complete, or
  that some replica has not heard from since its own start, is still needed.
- **Why those remain:** Such a seed may have been promoted unknown to the three others, if they are cut off
  from it and from the coordinators. It can then seed and witness a fifth replica, and acknowledge writes
  with it. The three see the same as if it were down, so an answer without it could be stale.
- **Test:** `test_reads_continue_while_a_seed_is_down`.
