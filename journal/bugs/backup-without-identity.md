# A restore needed the descriptor or the identity file

- **Found by:** an independent model tester.
- **Symptom:** Without both, an intact backup restored nothing. Also, `backup verify` named only 1,000
  damaged files.
- **Cause:** Only those two files gave the cluster's id. The list had a limit.
- **Fix:** A part's footer gives the id too. The list is complete.
- **Cost:** About 200 bytes of memory for each damaged file.
- **Test:** `BackupDirectoryTest.PartStandsInForTheIdentityAndTheDescriptor`,
  `BackupDirectoryTest.VerificationNamesEveryMissingFile`.
