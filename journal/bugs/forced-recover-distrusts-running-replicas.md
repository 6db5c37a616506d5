# `recover --force` on a complete log asks for `--allow-absent` (open)

- **Found by:** an independent model tester.
- **Symptom:** With one node down, it froze commits and then refused, although the shard's other replicas had never
  restarted. `--allow-absent` completes it, and no event is lost.
- **Cause:** A replica counts as current only if it has seen a record beyond the log's head. None has on a complete log.
- **Why it is open:** Without that condition, an old copy of a directory that has caught up with an old copy of the log
  would count as current. There was no time to try another proof.
- **Test:** `test_forced_recover_of_a_complete_log_trusts_running_replicas`, expected to fail.
