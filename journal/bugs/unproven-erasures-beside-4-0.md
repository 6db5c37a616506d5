# Unproven erasures beside 4.0 and after an accepted loss (open)

- **Found:** By an independent model tester, in the [rule for unproven erasures](../unproven-erasures.md).
- **Symptom:**
  1. A writer of 4.0 acknowledged an erasure and then a covered event, and everything crashed before a merge. After the loss of etcd and `recover`,
     all 11 erased events were back. Release 4.0 alone keeps the erasure.
  2. While the writer ran 4.0, `quarantine restore` stored a decided, refused erasure, and left 0 of 10 acknowledged events.
  3. After an accepted loss of erasures, `recover` stored an erasure that was refused later, and left 0 of 10 acknowledged events.
- **Cause:**
  1. The rule assumes that no covered event follows an erasure into the commit chain, which holds only for a writer of 4.1. Entries are restored
     newest first, so the event is stored first and the erasure is omitted.
  2. The sender no longer skips a decided erasure, and sends the evidence in a field that 4.0 ignores.
  3. `IsWithinLoss` tests only the hash, and the range of a part with erasures is the whole shard.
- **Fix:** None yet. These are untried:
  1. Restore the entries of one incarnation oldest first, or their erasures before their events. Check the order of ties.
  2. Skip a decided erasure at the sender while a replica runs 4.0.
  3. Send the row's commit version, and require it to be at most the loss's `insert_versions.last`.
- **Test:** Expected failures in `test_known_issues_unproven_erasures.py`:
  1. `test_recover_keeps_an_erasure_that_a_writer_of_4_0_committed`, which depends on a race and passes in some runs
  2. `test_writer_of_4_0_stores_no_decided_erasure`
  3. `test_accepted_loss_revives_no_later_refused_erasure`
