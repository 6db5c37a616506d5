# A second cluster took over a new backup directory

- **Found by:** an independent model tester.
- **Symptom:** The first cluster's finished backup then verified as damaged.
- **Cause:** The identity file was renamed over whatever had appeared since the check.
- **Fix:** A node stages its file, removes every other staged one, and renames only if no identity
  exists. That needs neither `link` nor `RENAME_NOREPLACE`, which shared file systems often lack.
- **Cost:** Two simultaneous starts may both have to retry.
- **Test:** `BackupDirectoryTest.ClusterThatInitializesAtEachStepOfAnotherHasOneOwner`.
