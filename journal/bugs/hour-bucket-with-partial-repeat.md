# An hour bucket had 90 minutes

- **Found:** By an independent model tester.
- **Symptom:** In `Australia/Lord_Howe` and `Pacific/Chatham`, the repeated part of an hour joined the
  bucket of its first pass. A bucket of the year 10000 was not RFC 3339.
- **Cause:** The second pass was recognized only if the start of the hour was repeated.
- **Fix:** A bucket of an hour or a minute also starts where the clock is set back. The year 10000 is
  written in UTC.
- **Cost:** None.
- **Test:** `RepeatedPartOfAnHourIsABucketOfItsOwn`, `Year10000IsFormattedInUtc`.
