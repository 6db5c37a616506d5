# A forked etcd member that started without a quorum became the leader

- **Found:** By a test that failed 5 of about 350 runs.
- **Symptom:** Two members had resumed from old copies. The third, with a higher term, started while they had no leader, and won the
  election. Commits were frozen until `recover`.
- **Cause:** The mark that excludes such a member can be read only through a leader. And the nodes' proof of any present log was taken to
  cover the most advanced one, which holds only within one history.
- **Fix:** Launchers exchange their commit index and that entry's checksum. Within one history, a more advanced log has every entry that a
  less advanced one has committed, so a missing entry proves a fork. The launcher archives its log if it conflicts with both others, or
  with the only other one while the nodes confirm that one and contradict its own. It then starts as an empty member does.
- **Rejected:** A copy of the marks beside each log. A mark says only that the member was absent, so it could discard the only copy of a commit.
- **Left:** A peer of an earlier release sends no commit index. A forked log that is more advanced than only one peer, or whose third
  member is empty, starts as before; each needs a further fault.
- **Tests:** `test_forked_member_that_starts_without_a_quorum_does_not_lead`, `test_forked_member_does_not_lead_after_a_restart_of_all`,
  `OnlyAMoreAdvancedLogWithoutAPeersCommitConflicts`.
