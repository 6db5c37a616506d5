# Full disks gave a 503 instead of a 429

Found by an independent model tester.

- **Symptom.** With two disks below the reserve, every write got a 503.
- **Cause.** Each error of a writer became a 503.
- **Fix.** If every call of a batch was refused for full disks before it stored a row, the batch gets a 429.
  Otherwise it keeps the 503 with `unsaved`, since a 429 says that nothing was saved.
- **Its regression.** Another tester got a 429 for a batch that a release 2 writer then stored, since that release gives the
  same error for a part in flight. The 429 now needs cluster version 3.
- **Cost.** Until the finalize, such a batch gets a 503, as in release 2.
- **Test.** `FullDisksRefuseABatchOnlyIfNoRowMayBeStored`.
