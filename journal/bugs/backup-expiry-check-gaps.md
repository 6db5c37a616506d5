# A wrong clock or an upgrade hid the events that expired during a backup

- **Found by:** two independent model testers.
- **Symptom:** A backup was done without the events that a release 2 coordinator had expired meanwhile.
- **Cause:** The nodes' check compared the coordinator's clock with their own. An upgraded coordinator turned
  that check off for a backup that it inherited in its first phase, and relied on it when no node had it.
- **Fix:** When it checks the lock, an upgraded node records its cutoff in `staging/`, and no manifest may have a
  later one. An inherited backup is always checked. If the cutoff may have moved, it commits on an upgraded
  node, or fails if there is none.
- **Regression:** After a rollback of all nodes, that commit waited six minutes for an upgraded one, as the
  mixed-version simulator showed. It now fails at once.
- **Cost:** Before cluster version 3, a backup writes one more empty file. Without an upgraded node, a takeover
  fails it if the retention is off or was lengthened, unless the successor has seen the cutoff before the backup.
  A further tester found that exception missing.
- **Limit:** Only the clocks cover the time before the lock exists, and a backup that began without an upgraded
  node. Failing the latter was tried, but failed each backup across a rolling upgrade with a retention.
- **Test:** `test_backup_fails_if_an_older_coordinator_has_expired_events` with fast coordinators,
  `test_inherited_backup_fails_if_the_cutoff_has_moved`.
