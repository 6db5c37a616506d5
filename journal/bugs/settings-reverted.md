# Settings and operation ids went back in time

Independent model testers found three cases. A paused node executed a `settings set` that had long been
answered elsewhere. `recover` took the settings and drained nodes of a regressed log. After `recover`, the id
of a lost backup named another operation, so `operations wait` reported it as done.

**Cause.** Settings had no revision, and the operation table started again at 1.

**Fix.** A revision counts the changes of settings and drains. Requests name it, and `recover` takes the
highest, and any tombstone. Each epoch has its own range of operation ids.

**Cost.** One more request for each change. The revision needs cluster version 3, because an older
coordinator drops it.

**Tests.** `test_delayed_settings_request_cannot_undo_a_later_one`,
`KeepsTheOperatorChangesThatARegressedLogLacks`, `test_operation_ids_are_not_reused_after_a_recovery`.
