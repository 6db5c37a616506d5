# `retention set` deleted the events of a pending part without a confirmation

- **Found:** An independent model tester, on real processes.
- **Symptom:** Beside an interrupted `accept-loss`, the dry run counted at most 0 events, the command did not ask, and 1,000 salvageable events expired.
- **Cause:** The count visited only the manifest's entries.
- **Fix:** The maximum includes the pending parts. While a shard is unconfirmed, a change that raises the cutoff is refused, as during a recovery.
- **Test:** `RetentionDriverTest.ExpiryOfAPendingPartNeedsConfirmation`.
- **Cost:** That refusal, which is retryable.
