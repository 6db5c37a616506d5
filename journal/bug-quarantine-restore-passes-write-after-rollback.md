# A quarantined event sorts after a write that followed a rollback (open)

- **Found by:** an independent model tester.
- **Symptom:** The cluster returned to a snapshot without `recover`, and a client wrote `delivered`. The lost history's
  parts, with `picked_up` of the same time, were copied into a quarantine and restored. `picked_up` became `latest`.
- **Cause:** The rollback reuses versions. `QuarantineOrder` sets neither `source_version` nor commit versions, so
  [the rule for backups](bug-restore-passes-write-after-rollback.md) does not apply.
- **Why it is open:** That rule needs a source with every earlier tie. A quarantine has only some parts, so the rule would
  put its rows before older stored ones. No other fix was tried. `recover` after the rollback avoids it.
- **Test:** `test_quarantine_restore_orders_events_before_a_write_after_a_rollback`, expected to fail.
