# A refusal by S3 was reported as damage

- **Found by:** an independent model tester.
- **Symptom:** With an expired token, `backup verify` called an intact backup DAMAGED, and a restore skipped the part
  and went on.
- **Cause:** Every error that was not retryable counted as evidence about the file.
- **Fix:** `IsAccessError` also covers refusals, from S3 and from a file system, and every reader of a directory ends
  with one.
- **Test:** `test_refusal_is_not_reported_as_damage`.
- **Cost:** A restore stops at a file that it may not read, instead of restoring the others first.
- **Regression:** A tester found that one archived object then stopped a restore, and failed every backup. `InvalidObjectState`
  now concerns only its file, and a backup copies any part again that it may not read.
