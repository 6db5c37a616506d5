# A backup omitted the events that expired while it ran

- **Found by:** an independent model tester.
- **Symptom:** After `retention set` beside a backup, the backup was done and intact with 4,500 of 5,000
  events.
- **Cause:** A copy follows the live manifest, from which expired parts disappear.
- **Fix:** The shards' cutoffs stay while a backup copies, and a `set` that would delete events is
  refused. The topology's cutoff [stops too](retention-off-during-backup.md). The hold covers all shards, because a shard merge would pass one shard's cutoff to another.
- **Cost:** Expired events stay readable and on disk until the copy ends. With an older appender the gateway
  refuses such a `set`, and the nodes [fail a backup](backup-beside-older-releases.md) that a
  standing retention has overtaken.
- **Test:** `RetentionDriverTest.NoEventExpiresWhileABackupCopies`.
