# A backup beside older releases was reported as whole

- **Found by:** an independent model tester.
- **Symptom:** Under a release 2 coordinator a backup lacked the events that expired while it ran. A
  release 1 node reused a damaged file. Both backups were done.
- **Cause:** Only an upgraded coordinator holds the cutoff, only release 2 and later read what they
  reuse, and nobody checked the result.
- **Fix:** A task says whether its coordinator made these checks. If not, an upgraded node that copies
  or commits fails the backup if a manifest's cutoff is later than the start less the duration, and in
  cluster version 1 its commit reads every part. An upgraded coordinator has upgraded nodes read each
  range in which a release 1 node may have reused a part; without such a node it accepts only a
  directory's first backup. It also begins, commits and aborts on upgraded nodes, which keep a paused
  copier's staged part. Refusing release 1 copiers altogether would have left a half-upgraded cluster
  without any backup.
- **Cost:** With a retention, a backup under an older coordinator fails once the cutoff takes a step,
  even if no event was that old. Until a node is upgraded, an incremental backup under upgraded
  coordinators fails. Under an older coordinator in cluster version 1, one node reads the whole backup
  again.
- **Test:** `test_mixed_release_checks.py`.
- **Open:** No upgraded code runs if the coordinator, the copier and the committing node are all older,
  and an older log records neither the cutoff at the start nor who copied a range. So a `retention set
  off` during a backup under an older coordinator also hides what expired before it, and release 1 nodes
  alone may reuse a file that was damaged after an aborted first backup.
