# A quarantined event sorts after a write that followed a rollback

**Status.** Fixed by [order stamps](../order-stamps.md), and both tests pass. The order under wrong clocks is a
[limit](../../docs/guarantees.md#limits).

- **Found by:** an independent model tester.
- **Symptom:** The cluster returned to a snapshot without `recover`, and a client wrote `delivered`. The lost history's
  parts, with `picked_up` of the same time, were copied into a quarantine and restored. `picked_up` became `latest`.
- **Cause:** The rollback reuses versions. `QuarantineOrder` sets neither `source_version` nor commit versions, so
  [the rule for backups](restore-passes-write-after-rollback.md) does not apply.
- **Fix:** From cluster version 3, commit versions [follow the clock](restore-passes-write-after-rollback.md).
- **Left in release 3:** The lost history can still have the higher versions: before cluster version 3, in a later epoch, or ahead of the
  clock. The rule for backups needs a source with every earlier tie. A quarantine has only some parts, so the rule would put
  its rows before older stored ones.
- **Its regression:** Another tester showed that clocks which are behind the lost history after the rollback give the
  wrong order even once the log has passed that history's index. The fix stays, because the earlier bug needed no clock error.
- **Test:** `test_quarantine_restore_orders_events_before_a_write_after_a_rollback`. Then expected to fail:
  `test_quarantine_restore_orders_events_of_a_lost_epoch_before_a_write`.
