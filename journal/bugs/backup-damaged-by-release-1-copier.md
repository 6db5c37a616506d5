# A paused release 1 node damaged a finished backup

- **Found by:** an independent model tester; a second one found two faults of the first fix.
- **Symptom:** The backup was done; the node resumed and replaced a part with zeros.
- **Cause:** Release 1 recreates a staged file that the commit or an abort has removed, and publishes
  it. It got ranges even beside upgraded replicas.
- **Fix:** An upgraded node removes no staged part while a release 1 node is registered, which also
  works under a release 1 appender. A release 1 node still may, so upgraded replicas are preferred.
  Before the commit, each release 1 node with an abandoned
  task must confirm that it has stopped. After a takeover or an aborted backup those nodes are unknown,
  so all release 1 nodes are asked, for longer than a task's lease. The first fix required all their
  answers after a takeover, which failed the backup beside any dead node, and ignored aborted backups.
- **Cost:** A backup waits about six minutes for a known copier, and then fails, or 15 s for an unknown
  one. An unknown one that is paused for longer in the last chunk of a part may still publish it. Staged parts of
  crashed tasks stay until a prune or the end of the upgrade. Under a release 1 appender the commit may run on a
  release 1 node, and a shard that has only release 1 replicas reuses files
  unverified.
- **Test:** `test_upgraded_node_keeps_the_staged_part_of_a_release_1_copier`,
  `test_backup_waits_for_a_paused_release_1_copier`,
  `test_release_1_copier_of_a_cancelled_backup_does_not_damage_the_next`,
  `test_takeover_does_not_fail_a_backup_beside_a_dead_release_1_node`.
