# Two unreliable nodes of a small rack were never rebuilt

- **Found:** As a lead from reading the code, which a test confirmed.
- **Symptom:** No rebuild started, and `status` gave no reason.
- **Cause:** If the unreliable nodes together reached the limit of a mass outage, the delays of all of them were dropped.
- **Fix:** As many delays continue as stay below the limit, oldest first. A rebuilt node no longer counts, so the next
  delay starts.
- **Cost:** If reads hang on all three replicas of a shard, two rebuilds start without a readable source. An independent
  model tester saw them finish, without a loss, after the disks had recovered.
- **Tests:** `test_two_unreliable_nodes_of_one_rack_are_rebuilt`, `UnreliableNodesOfOneRackAreRebuiltInTurn`.
