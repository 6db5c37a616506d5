# A backup that runs during `accept-loss` lacks the salvaged events

**Status.** Fixed with [pending parts](../pending-parts.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** A backup waited for a part without an intact copy. `accept-loss` salvaged 998 of its 1,000 events. The
  backup was `done` with none of them, and `backup verify` called it intact.
- **Cause:** `RangeBackup::PinSnapshot` proceeds as soon as the part leaves the manifest, which precedes the salvage.
- **Left in release 3:** No fix was tried, for lack of time. The log does not record the end of a salvage. Refusing `accept-loss` beside
  a backup would not cover one that starts during the salvage.
- **Test:** `test_backup_across_accept_loss_has_the_salvaged_events`, then expected to fail.
