# Attached events vanished after a power loss and a rollback of etcd

- **Found:** An independent model tester, on real processes.
- **Symptom:** After a finished restore, `strong` counts returned 0 of 2,000 events, and the cluster was healthy.
- **Cause:** Only the attaching replica synced its journal. No replica inserts an unlisted attached part again, so the two others confirmed the old log.
- **Fix:** Each replica syncs its journal after an attach, and confirms no rows before that. The attach waits for two such confirmations. So does a resend
  that finds its event in the part, which an announcement at the end of the restore would have missed. The rollback then freezes the log, and `recover` lists the part.
- **Test:** `UnmergedAttachTest`, and the mutation `no_attach_sync`.
- **Cost:** One journal sync on each replica, and one round trip, for each attach. A replica that restarts on a full disk, in a shard that has had an attach or an
  accepted loss, confirms no duplicates until it can write its journal. A peer of release 4.0 confirms without the sync.
