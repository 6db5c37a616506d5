# `--follow` sent a rotated file's last lines after the next file's

Found by seed 9,203,150 of the model test.

- **Symptom.** Equal times could get the wrong order, if the two files had the same first 64 KiB, and the same KiB at the older one's end.
- **Cause.** Such a file counted as a growing copy of the live file for a second, and was passed.
- **Fix.** A file that has been live is compared at once.
- **Test.** `FollowedLogModelTest.SeedsThatHaveFailedPass`.
