# Attaches starved a shard's live writes

- **Found:** An independent model tester, with 576 small parts and a commit latency of 40 ms.
- **Symptom:** Nearly half of the writes took over 1 s, and up to 5.3 s.
- **Cause:** Each attach replaces the head, and the next followed at once. A writer needs a sync and a commit without a new head.
- **Fix:** If a part has arrived since the previous attach was sent, the next waits for an insert, for at most 750 ms. In one run of that case, the
  slowest of 1,751 writes took 0.175 s.
- **Test:** `SlowCommitAttachTest`. Without the fix, 32 to 46 attaches commit in a row.
- **Cost:** That restore took 70 s instead of about 25 s. A restore without writes beside it does not wait. The parts in flight [went to the quarantine](attach-quarantines-parts-in-flight.md).
