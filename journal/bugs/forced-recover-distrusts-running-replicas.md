# `recover --force` on a complete log asked for `--allow-absent`

- **Found by:** an independent model tester.
- **Symptom:** With one node down, it froze commits and then refused, although the shard's other replicas had never
  restarted. `--allow-absent` completed it, and no event was lost.
- **Cause:** A replica counted as current only if it had seen a record beyond the log's head, and none has on a complete log. Without that
  condition, an old copy of a directory that has caught up with an old copy of the log would count.
- **Fix:** A second proof. A coordinator remembers the last record at which each node was caught up. If every coordinator has run since
  before that record, and has applied exactly the frozen log, the log lacks no commit that the absent node could hold. Any replica that has caught up
  in its present run then suffices.
- **Rejected, by reasoning:** Uptimes, which a paused machine falsifies. The coordinators' uninterrupted runs alone: one that was cut off
  can serve an old copy without noticing, so each must also match the head.
- **Test:** `test_forced_recover_of_a_complete_log_trusts_running_replicas`, `RecoverEvidenceTest`.
- **Cost:** None measured. A coordinator that runs 4.0, or has restarted since the node stopped, gives no such proof.
