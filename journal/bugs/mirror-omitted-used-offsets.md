# A second site stored a resent local time twice

Found by an independent model tester.

- **Symptom.** After a failover and an update of `tzdata`, the source refused the resend, and the target stored it an hour apart.
- **Cause.** A mirror did not copy the record of used offsets.
- **Fix.** It copies the record before each report, through two routes of their own. A member of a page would be refused by release 4.0, and marking all mirrored times as unrecorded would add reads to every later write of local times.
- **Cost.** A request every 5 s. Both clusters need 4.1; until then the mirror warns and continues. Periods of the last 5 s before a disaster may be missing.
- **Test.** `test_mirror_keeps_its_target_whole`.
