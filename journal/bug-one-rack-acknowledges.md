# With a fourth replica, one rack could acknowledge a write

- **Found by:** an independent model tester.
- **Symptom:** After `replica add`, the loss of one rack took acknowledged events, although the shard
  kept two ready replicas.
- **Cause:** Any two holders were a quorum, and the two in one rack were the fastest.
- **Fix:** With more than three replicas, a writer waits for a holder in a second rack while a usable
  replica is there, up to its usual timeout. Merges need no such rule: a replica keeps the inputs until
  it holds the outputs.
- **Cost:** Four replicas acknowledge no faster than three.
- **Tests:** `RackQuorumTest`.
- **Regression:** The first version counted seeding replicas and failed disks, so a second tester saw
  every commit wait 2 s during the replacement of a hung disk. Neither counts now.
