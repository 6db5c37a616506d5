# A tie of timestamps counted as fresh

- **Found:** By a model that read the code.
- **Symptom:** Not seen on a real cluster: it needs a clock source so coarse that a sync, a commit and a
  read fit in one tick.
- **Cause:** A sync that was sent at the timestamp of a read's arrival counted as sent after it.
- **Fix:** The sync must be strictly later.
- **Cost:** With such a clock, a strong read waits for the next tick.
- **Test:** `SyncAtTheTimestampOfAStrongReadDoesNotConfirmIt`.
