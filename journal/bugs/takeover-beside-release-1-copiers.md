# After a takeover or an abort, a backup guessed what release 1 nodes had done

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

- **Found by:** independent model testers.
- **Symptom:** A release 1 copier that was paused for over 15 s damaged a finished backup. After an earlier
  failure, a takeover failed a backup into an empty directory. And after 128 more operations, a backup reused a
  damaged part of an aborted one.
- **Cause:** A silent node counted as down after 15 s. Only the first appender knew that the directory was new,
  so its successor inferred that from the operations in the log.
- **Fix:** Every registered release 1 node must confirm that it has no task, or refuse the connection. A new
  directory does not wait for the aborted backups of other paths. The log records a new directory in the
  `activity` field, since cluster version 1 allows no new one. The inference remains for a backup that an older
  coordinator began, and needs all operations since the first.
- **Regression:** Another model tester found that a backup that was refused before its copy caused that wait too.
  Skipping such backups was undone: older coordinators start copy tasks before they log that phase, so a paused copier
  damaged a finished backup. `test_refused_path_does_not_make_the_next_backup_wait_for_a_silent_node` was expected to fail.
- **Takeover during the check:** A third model tester found the same assumption for a backup that is inherited in that
  phase. It now waits too (`test_takeover_during_the_check_waits_for_a_silent_release_1_node`).
- **Cost:** After a takeover or an aborted backup, a release 1 host that is silent fails backups after about
  six minutes, until it answers or is forgotten. A backup into an empty directory succeeds without a takeover.
- **Limit:** A firewall that rejects connections to a paused node looks like a stopped process. A copier is not
  asked once its aborted backup has left the log.
- **Test:** `test_release_1_copiers.py`.
- **Left in release 3:** Both limits: `test_backup_waits_for_an_undetected_release_1_copier`.
