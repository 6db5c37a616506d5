# A shard on two racks could not move to a third

- **Found by:** an independent model tester.
- **Symptom:** Neither a rebuild nor `node replace` used a spare in a third rack.
- **Cause:** The rack rule compared the result with the spread during the move.
- **Fix:** A shard whose replicas span fewer than three racks only has to keep that spread. Comparing
  with the spread before each planned move was tried first: it let two overlapping rebuilds plan onto
  two racks and wait for each other (seed 985 of `FinishesRandomOperationsUnderFaults`).
- **Tests:** `test_shard_on_two_racks_moves_to_a_third`.
