# A backup was `cancelled` and yet listed as complete

- **Found by:** an independent model tester, by reading.
- **Symptom:** A cancellation between the descriptor's rename and the log record left a complete backup
  that `prune --keep` counted.
- **Cause:** The abort did not look at the descriptor.
- **Fix:** After it has removed the lock, an abort reads the descriptor. If that exists, the operation
  is `done`.
- **Cost:** `operations cancel --wait` then exits with 1. A directory that does not answer within 3 s,
  or nodes of older releases alone, leave the outcome unknown.
- **Test:** `BackupTest.CancellationIsReportedOnlyIfTheDirectoryLacksTheBackup`.
