# A batch got a 429, and was stored

- **Found:** An independent model tester, in 4 of 4 runs.
- **Symptom:** The writer lost its commit's reply, another replica committed, and both other disks filled.
- **Cause:** A group whose outcome the writer cannot see returns to the queue, where a refusal said that nothing was applied.
- **Fix:** A batch remembers that it was in a part. `CommitBatch` removes that claim from each of its errors, and a response without a commit says `was_repeated`.
- **Test:** `RepeatedWriteCountTest.RefusalOfARequeuedWriteHasAnUnknownOutcome`.
- **Cost:** Such a batch gets a 503.
