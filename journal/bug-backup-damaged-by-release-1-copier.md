# A paused release 1 node damaged a finished backup

- **Found by:** an independent model tester.
- **Symptom:** The backup was done; the node resumed and replaced a part with zeros.
- **Cause:** Release 1 recreates a staged file that the commit has removed, and publishes it. It got
  ranges even beside upgraded replicas.
- **Fix:** Upgraded replicas are preferred. Before the commit, each release 1 node with an abandoned
  task must confirm that it has stopped; after a takeover, each with a replica must.
- **Cost:** A backup waits about six minutes for such a node, and then fails. A release 1 appender does
  neither. A shard that has only release 1 replicas still reuses files unverified.
- **Test:** `test_backup_waits_for_a_paused_release_1_copier`.
