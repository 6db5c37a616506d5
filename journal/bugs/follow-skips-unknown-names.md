# `--follow` skipped rotations with unknown names, without a gap

Found by an independent model tester, with runit's `svlogd`.

- **Symptom.** 17,800 of 40,000 events were stored after three rotations during a stop, and 66,700 of 100,000 in a burst that rotated every 17 ms. The exit code was 0.
- **Cause.** A later file was reported only if its name differed from the known file's in decimal digits, and only at a restart.
- **Fix.** Hexadecimal numbers, weekdays, months, AM and PM may differ too. The check also runs at each rotation, in the directory to which the file has moved, which covers logrotate's `olddir`.
  Each such file is a gap that names it.
- **Rejected.** Reading those files: a name is how [another writer's log](follow-reads-log-of-another-writer.md) was read. Reporting every newer file whatever its name: a directory such as `/var/log` always has some.
- **Its regressions.** A second tester got a false gap at each rotation for `dock2-DATE.log` beside `dock1-DATE.log`, and 0.7 s of CPU time for a rotation into a directory of 100,000 files.
  A running command now ignores a file that was created while the known one was still live. A name needs the log's stem or a first word such as `dock1`, and the words that a link's old and new targets share, before any regular expression runs
  (`FilesOfAnotherWriterBesideALinkAreNoGap`).
- **Cost.** A listing of that directory at each rotation to an unknown name. Names that differ in other ways still give no gap (`test_later_rotation_with_an_unrelated_name_is_a_gap`).
- **Tests.** `LaterFileWithAHexadecimalNumberOrAWeekdayIsAGap`, `FileThatIsRotatedToAnUnknownNameBetweenTwoScansIsAGap`.
