# A restored tie precedes an older one that a rollback has regained

**Status.** Fixed by [order stamps](../order-stamps.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** The steps were `picked_up`, a snapshot, `recover`, `accept-loss`, `in_transit`, a backup, a rollback without
  `recover`, and `delivered`, all events with one time. The restore succeeded, and put `in_transit` first.
- **Cause:** `ImportTies` lowers the restored row's version to `GetFirstIndex(1)`, so that it precedes `delivered`. The
  regained row is no lower bound. Before a3aabc3, `in_transit` was last, which was wrong too.
- **Left in release 3:** No fix was tried. `ImportTies` could start `lower` at the last regained row.
- **Test:** `test_restore_orders_a_lost_epoch_between_a_regained_tie_and_a_write`, then expected to fail.
