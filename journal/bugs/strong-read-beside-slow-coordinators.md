# A strong read gets a 503 while the coordinators are slow (open)

- **Found:** By an independent model tester.
- **Symptom:** With the coordinators' replies delayed by 0.7 s, writes succeeded, every `strong` read failed, and a restore did not start.
  At 0.3 s all of them worked. No answer was wrong.
- **Cause:** `Replica::WaitUntilFresh` waits `kFreshnessTimeout` for a sync that was sent after the request, as
  [resends](resend-beside-slow-etcd.md) did.
- **Open:** No fix was tried, for lack of time. The constant also bounds how soon a read leaves a replica that is cut off, so the timeout
  should follow the latency of the syncs.
- **Test:** `test_strong_read_is_answered_while_the_coordinators_are_slow` is expected to fail.
