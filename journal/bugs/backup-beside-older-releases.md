# A backup beside older releases was reported as whole

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

- **Found by:** an independent model tester.
- **Symptom:** Under a release 2 coordinator a backup lacked the events that expired while it ran. A
  release 1 node reused a damaged file. Both backups were done.
- **Cause:** Only an upgraded coordinator holds the cutoff, only release 2 and later read what they
  reuse, and nobody checked the result.
- **Fix:** A task says whether its coordinator made these checks. If not, an upgraded node that copies
  or commits fails the backup if a manifest's cutoff is later than the start less the duration, and in
  cluster version 1 its commit reads every part. An upgraded coordinator has upgraded nodes read each
  range in which a release 1 node may have reused a part; without such a node it accepts only a
  backup that creates its directory. It also begins, commits and aborts on upgraded nodes, which keep a paused
  copier's staged part. Refusing release 1 copiers altogether would have left a half-upgraded cluster
  without any backup.
- **Cost:** With a retention, a backup under an older coordinator fails once the cutoff takes a step,
  even if no event was that old. Until a node is upgraded, an incremental backup under upgraded
  coordinators fails. Under an older coordinator in cluster version 1, one node reads the whole backup
  again.
- **Test:** `test_mixed_release_checks.py`.
- **Two later fixes, by reading:** `retention set off` or a longer duration hid what had expired before it,
  since the check used the current duration. A node now notes when it first saw the cutoff, and then
  requires that to precede the backup. And a directory without a finished backup counted as new, although
  an aborted one leaves its parts; the coordinator now asks before it begins whether the directory exists.
  If it has a finished backup, the new one fails before the copy: a model tester found that the manifests which a release 1
  abort leaves made a later failure the directory's latest backup.
- **Their cost:** If the retention is off or was lengthened, a node that restarts during such a backup
  fails it. Without an upgraded node, a backup fails if it reuses a part of an aborted one. After a takeover
  only the log's operations tell of that one, so a lost log can hide it. Each aborted backup in the log counts,
  of any directory: a model tester showed that a success in another directory had hidden one, and a damaged part was reused.
- **Left in release 3:** No upgraded code runs if the coordinator, the copier and the committing node are all older. And
  `off` cannot save the events that an older coordinator has expired during a backup: it appends each step
  of the cutoff without asking any other process, and the older replicas follow the log. Refusing the backup
  would save none of them, since they expire all the same.
- **Review:** An independent model reviewer found the two tests of a cancelled backup (4b95807, 4cc780e) weaker than
  the one that they replaced, which required a success. A refusal is now accepted only if every node runs release 1,
  and the backup must then succeed and verify once one node is upgraded.
