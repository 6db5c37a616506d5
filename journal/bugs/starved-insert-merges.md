# Overload starved the insert merges, which then stopped the writes

Found by an independent model tester, as a write rate that did not recover after a burst.

- **Symptom.** On a saturated host, one shard acknowledged nothing for seconds at a time, with refusals for its
  merge backlog and "no peer confirmed the outputs", long after another producer's burst had ended.
- **Cause.** Insert merges and their checks ran at nice 10. Once their backlog was full, refusing the retries
  kept the event loops busy, so the merges got a tenth of a share and timed out.
- **Fix.** From half of the backlog's limit on, they run on threads of normal priority.
- **Cost.** Up to four more threads. Lookups compete with those merges while the backlog lasts.
- **Not shown.** That the rate stays near its peak on an idle machine; the runs were at a load average of 150 to 230.
- **Test.** `test_backlog_is_merged_at_the_normal_priority`.
