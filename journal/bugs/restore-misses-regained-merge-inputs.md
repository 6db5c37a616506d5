# A restore takes the regained inputs of a lost merged part for later writes

**Status.** Fixed by [order stamps](../order-stamps.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** The steps were `picked_up`, a snapshot, an insert merge, `accept-loss`, `delivered` with the same time, a backup,
  and a rollback with `recover`. The restore succeeded, and put `delivered` first.
- **Cause:** Since a3aabc3, `RemoveRegainedTies` recognizes only the lost part itself. The commit before it keeps this order.
- **Left in release 3:** No fix was tried. The restore could match stored parts by the `insert_versions` of the loss.
- **Test:** `test_restore_keeps_the_tie_order_if_a_merge_precedes_the_undone_loss`, then expected to fail.
