# A shard merge without a fault could quarantine a part

Found by `CutoverTest`, when another change shifted its random schedule.

- **Symptom.** With a slow log, an uncommitted part of a replaced shard went to the quarantine. Nothing was lost.
- **Cause.** Each shard's pause lasts 150 ms from its own last commit. An idle shard resumed while the
  coordinator still waited for the other's commit.
- **Fix.** A merge pauses both shards a second time, once both have answered.
- **Cost.** One more round trip to the replicas in a merge's cutover.
- **Test.** `SlowLogCausesNoQuarantineEntry`.
