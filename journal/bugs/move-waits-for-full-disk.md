# A promoted move waited for a full disk

- **Found:** By an independent model tester.
- **Symptom:** The cancelled replacement of a full node stayed `cancelling`, and blocked every other remedy. A
  move whose target filled up after its promotion never ended.
- **Cause:** A replica on a full disk stays caught up, so the move kept it. The removal of the other replica then
  waited for parts that it could not fetch.
- **Fix:** Of the source and the target, a move gives up the one that is full and lacks parts, if the other is not.
- **Tests:** `PromotedMoveTest`.
