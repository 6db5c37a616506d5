# A killed deletion left a backup that a restore selected

A lead of an independent model tester.

- **Symptom.** After `backup delete` of the latest backup was killed, `restore` selected that backup and failed as if it were damaged. By name, it was also found with only some of its manifests.
- **Cause.** The descriptor goes first, and manifests without a descriptor count as a backup whose descriptor is lost.
- **Fix.** A deletion first creates the release marker that hides a cancelled backup's manifests. It does without one only if the file system has no room for an empty file.
- **Cost.** One empty file and a sync for each deleted backup.
- **Test.** `RestoreSelectsAnIntactBackupAfterACrashAtEachStep`.
