# A cancelled move left a fourth replica

- **Found:** By the simulator, whose check then exempted the case.
- **Symptom:** A move was cancelled after the promotion, while its source and another replica were lost. If
  they returned before their rebuilds, the shard kept four replicas for good.
- **Cause:** No replica may go until three others are ready. Waiting would block the cancellation on a lost
  node, and that node's rebuild on the cancellation. So both replicas stayed, and nothing remembered why.
- **Fix:** The operation records the move. Once all of the shard's replicas are complete, the appender starts
  a removal of the target, or of the source if the racks require it. A later addition or removal on the shard
  ends that, so a replica that the operator wants stays, and a cancelled removal is not repeated.
- **Regression:** After a rebuild had settled the move, a move back to its source revived the record, and removed an
  operator's fourth replica. A later move to either node now ends it too (`SettledMoveTest`).
- **Cost:** A field in the log, from cluster version 3. It ends with its operation, of which 128 are kept.
- **Tests:** `test_abandoned_move.py`, `AbandonedMoveTest`.
