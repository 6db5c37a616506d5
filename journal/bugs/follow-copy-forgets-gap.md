# `--follow` stored the rest of a row from a copy of the live file

Found by seed 9,004,113 of the model test.

- **Symptom.** After a gap, the live file started with the rest of a CSV row. It was replaced by a copy, as by rsync, before that line was read, and the line was stored.
- **Cause.** Only the original was marked as following a gap.
- **Fix.** The mark applies to every file with the same start.
- **Test.** `FollowedLogModelTest.SeedsThatHaveFailedPass`.
