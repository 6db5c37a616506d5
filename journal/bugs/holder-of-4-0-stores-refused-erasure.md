# A node of 4.0 stored a refused erasure

- **Found:** By an independent model tester, in the [rule for unproven erasures](../unproven-erasures.md).
- **Symptom:** An erasure got a 503, and five more events were acknowledged. While its only holder ran 4.0, `recover` and `quarantine restore` each left 0 of 10.
- **Cause:** Release 4.0 sends the erasures of its quarantine as committed ones.
- **Fix:** Both commands refuse to have such a node do that, and name it.
  - `recover` refuses before it writes the log, if a replica of 4.0 has an insert part with erasures that no journal lists. The objection had been that
    nodes cannot be rolled without a log. But a restart with the new binary needs no registration.
  - That survey lists no entry whose part the node has seen fail, and covers only its present shards. I had misread the first as unused, and an independent
    model tester lost 10 of 10 events with each. `recover` now also inspects the quarantine of each node of 4.0 before it fences them.
  - `quarantine restore` inspects each insert part on a node of 4.0 first, and skips those with erasures. The check was first in the gateway, but the
    command may be talking to the holder itself.
- **Test:** `test_holder_of_4_0_stores_no_refused_erasure`, `test_holder_of_4_0_stores_no_erasure_that_it_has_seen_fail`,
  `test_quarantine_restore_refuses_an_erasure_on_a_holder_of_4_0`. The control is
  `test_holder_of_4_0_restores_a_refused_event_beside_a_committed_erasure`.
- **Cost:** Such a recovery waits for a restart of that node, or for `--allow-data-loss`. An acknowledged erasure of the last second before the loss has the same effect,
  and so does one that an earlier recovery has left in the quarantine.

## Still open

No command of 4.1 is involved when a node of 4.0 returns after a recovery, or repeats its undecided parts after a restart of all coordinators.
`test_late_holder_of_4_0_stores_no_refused_erasure` expects to fail. The commands also miss an entry without a readable footer.
A node of 4.0 that has restarted since the loss of the log answers no inspection, so `recover` has only the survey, and warns.

A writer of 4.1 that treats the erasures of such a sender as undecided was built and reverted ("Try doubting the erasures that a node of 4.0 restores").
It kept the events in 0 of 5 returns after a recovery, and in 2 of 4 restarts of the cluster. The holder of a refused part is the shard's preferred
writer, so it takes over and stores the erasure itself. By reading, it has two further faults:

- Release 4.0 sends up to 256 KiB of erasures in one request, and the writer's check is sized for 64. A request that always times out would keep the shard from serving.
- That sender raises no erasure above the events of its own chain, so the writer would [omit acknowledged ones](unproven-erasures-beside-4-0.md).

## The inspection was quadratic

Another tester found that. A node of 4.0 lists its quarantine for each entry: 105 s instead of 8 for 6,000 entries.
`recover` now refuses a node of 4.0 with over 2,000 (`test_recover_does_not_inspect_a_large_quarantine_of_4_0`).
