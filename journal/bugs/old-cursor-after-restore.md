# A restored cluster misread a cursor without a token

**Status.** Closed: release 4 refuses a cursor from before cluster version 3.

- **Found:** By an independent model tester.
- **Symptom:** With a cursor of release 2, a cluster that was restored from its source skipped or
  repeated events with equal times.
- **Cause:** The cursor has the order version of its last event, which a restore changes, and no cluster id.
- **Fix:** It also has that event's time and fingerprint, and the page reads the events of that time
  anyway. A replica that finds the event with another order version refuses the cursor. If the backup
  lacks the event, every restored tie precedes it, as the comparison already says.
- **Cost:** A cursor is also refused if its own event was lost and sent again. A replica of an older
  release makes no such check.
- **Test:** `test_restored_cluster_refuses_an_old_cursor`.
- **Left in release 3:** A restore keeps the position of an event of cluster version 1, so its cursor passes. Ties that are sent
  again afterwards follow it, and may repeat. To the cursor they look like new ties after a finalize, which must
  appear, and it has no cluster id to tell the two apart.
