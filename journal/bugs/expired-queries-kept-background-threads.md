# Expired queries kept every background thread

Found by an independent model tester.

- **Symptom.** 60 queries with a bound of 500,000 digits met an array of 400,000 numbers. Long after their timeouts, queries got a 429,
  the feed timed out, and resends got a 503.
- **Cause.** Each comparison parsed the bound again, and a slice cannot end within a row. A long string as a bound, and a long value as
  the `min` or `max` so far, had the same cost. Sixteen queries could take all 16 threads of the lane.
- **Fix.** `ParsedJsonCell` holds a bound or a long extreme, so a comparison costs only the size of the new value. The scheduler runs
  at most 12 slices at a time.
- **Cost.** More than 12 concurrent slices on one node wait for each other, which matters with more than 12 idle cores or a cold disk. Not measured.
- **Test.** `LongOperandTest`, `LeavesThreadsToOtherWorkWhileNoSliceEnds`.
