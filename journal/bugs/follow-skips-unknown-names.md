# `--follow` skipped rotations with unknown names, without a gap

Found by an independent model tester, with runit's `svlogd`.

- **Symptom.** 17,800 of 40,000 events were stored after three rotations during a stop, and 66,700 of 100,000 in a burst that rotated every 17 ms. The exit code was 0.
- **Cause.** A later file was reported only if its name differed from the known file's in decimal digits, and only at a restart.
- **Fix.** Hexadecimal numbers, weekdays, months, AM and PM may differ too. The check also runs at each rotation, in the directory to which the file has moved, which covers logrotate's `olddir`.
  Each such file is a gap that names it.
- **Rejected.** Reading those files: a name is how [another writer's log](follow-reads-log-of-another-writer.md) was read. Reporting every newer file whatever its name: a directory such as `/var/log` always has some.
- **Cost.** A listing of that directory at each rotation to an unknown name. Names that differ in other ways still give no gap.
- **Tests.** `LaterFileWithAHexadecimalNumberOrAWeekdayIsAGap`, `FileThatIsRotatedToAnUnknownNameBetweenTwoScansIsAGap`.
