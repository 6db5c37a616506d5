# `ingest --follow` exited or reported gaps in ordinary rotations

Found by an independent model tester, with logrotate.

- **Symptom.** It exited while logrotate had not yet set a new file's mode, and at the random bytes of `shred`. After the first fix of
  [skipped files](follow-skips-files.md), it also reported gaps for shredded files and, without a lease, for idle ones, and
  sent the history with newly recognized names after an upgrade.
- **Cause.** Each failed scan was final. Every unknown text counted as a rotation, and every unfinished file as unread.
- **Fix.** A scan may fail for 10 s. A known rotated inode with shred's bytes is skipped. A deleted file that is sent to its end and
  unchanged for 5 s stays open, but its absence is no gap. With a checkpoint of 4.0, a file with a new name is skipped if it is older
  than every file that 4.0 may have been reading. The checkpoint's own time was no proof: a copy has a new one.
- **Cost.** A lasting error shows 10 s later.
- **Test.** `FollowedLogTest`.
