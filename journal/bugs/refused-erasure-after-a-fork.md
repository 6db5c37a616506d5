# After a fork of the log, `recover` stored a refused erasure

- **Found:** By a test that was written to refute [a rule for slow clocks](recover-omits-erasure-silently.md). It failed without that rule too.
- **Symptom:** An erasure got a 503. While its holder was down, etcd and the other nodes went back to old copies, and acknowledged five more events. `recover` left 0 of 10.
- **Cause:** The holder had the newest journal. The later events were only in older ones, so their part was not pending, and shared the last stage with the erasure.
  The most recent replica goes first.
- **Fix:** If an unlisted part has erasures, the intact insert parts of every journal are pending, unless one has retired them. Their events then precede all erasures.
  Without such a part nothing changes, because a pending part whose copies are lost blocks reads.
- **Test:** `test_rollback_hides_no_event_that_followed_a_refused_erasure`.
- **Cost:** Beside such an erasure, the merge inputs that a lagging replica still lists are pending until they have been read.
