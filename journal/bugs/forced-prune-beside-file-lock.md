# Before finalize, a paused deletion removed a part of the next backup

- **Found by:** an independent model tester.
- **Symptom:** After `prune --force`, the next backup was `done`, and failed `backup verify` once the deletion resumed.
- **Cause:** On a full file system a deletion's lock is a plain file, which cannot fence a removal, and cluster version
  3 has no part generations.
- **Fix:** `--force` refuses to break such a lock unless the directory has the marker of a backup in cluster version 4. Renaming
  `staging/` into a lock directory would need no block, but would disturb a running backup.
- **Test:** `BackupDeletionTest.BreaksAPlainFileLockOnlyAfterTheFinalize`.
- **Cost:** The operator ends the process, and removes that file by hand.
