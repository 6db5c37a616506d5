# The range of a dry run excluded the true count

- **Found by:** an independent model tester.
- **Symptom:** It said 1000 to 1000, and 124 events expired.
- **Cause:** The minimum counted a part's rows that had expired already, and both bounds used an
  estimated share after a split.
- **Fix:** The minimum counts only wholly visible parts that lie between the two cutoffs, and the
  maximum counts whole parts, each once.
- **Cost:** A wider range until the parts of a split are rewritten.
- **Test:** `RetentionDriverTest.DryRunDoesNotCountExpiredEventsAsCertain`.
