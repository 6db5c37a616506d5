# Operation ids repeated after `recover` under older coordinators

A limit that [an earlier fix](settings-reverted.md) had left, after an independent model tester's report. `operations
wait` with the id of a lost operation reported the result of a new one.

**Cause.** Only a current coordinator derives its ids from the epoch.

**Fix.** Before cluster version 3, the recovery's last record has a finished operation with the id before the epoch's
first. It is larger than the table's limit, so every release evicts it at once and keeps only its id.

**Cost.** 128 KiB in one record, before compression. The `recover` of an older release writes no such entry.

**Test.** `test_older_coordinators_reuse_no_operation_id_after_a_recovery`.
