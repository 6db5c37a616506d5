# `quarantine restore` fails beside over 32 MiB of stored ties

**Status.** Fixed by [order stamps](../order-stamps.md), which removed the lookup and the flag.
`test_quarantine_restore_succeeds_beside_40_mb_of_ties` passes.

- **Found by:** an independent model tester. It is a regression of [an earlier fix](quarantine-restore-reorders-ties.md).
- **Symptom:** The cluster had 25,000 events of 4 KB with one shipment and time. An entry with one more was not restored,
  nor were its unrelated events, even with `--allow-reordering`.
- **Cause:** `FetchStoredTies` gets a shard's stored ties of a batch in one message.
- **Fix:** If they exceed the limit, `--allow-reordering` inserts the batch without the lookup, as before the regression.
  Without the flag, the error names the cause and the flag.
- **Left in release 3:** The restore should succeed without the flag. That needs a paginated `FindRowsResponse`, which there was no time
  to try. Skipping the lookup by default would bring back the silent reordering.
- **Test:** `test_allow_reordering_restores_an_entry_beside_40_mb_of_ties`, and
  `test_quarantine_restore_succeeds_beside_40_mb_of_ties`, which was expected to fail.

A later tester found that an absent last replica hid the size error, so the flag did not help. The search now ends at
that error (`test_allow_reordering_restores_beside_40_mb_of_ties_and_an_absent_node`).
