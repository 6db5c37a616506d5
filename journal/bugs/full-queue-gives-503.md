# A full writer queue gave a 503 instead of a 429

- **Found:** By an independent model's comparison of the manual's pages.
- **Symptom:** The table of errors promised a 429 for a full queue. A batch that a writer had refused as a
  whole got a 503, which leaves its outcome unknown.
- **Cause:** The gateway knew only the refusal of full disks as proof that nothing was stored.
- **Fix:** The refusals of the write queue, the merge backlog and the backfill queue count too. If another
  shard or attempt may have stored events, it is still a 503 with `unsaved`.
- **Same mistake:** A replica whose forward had failed, and which then became the writer, gave an unchanged
  refusal although the previous writer might have stored the rows. It now marks that error.
- **Cost:** Cluster version 3, since older replicas do not mark it.
- **Tests:** `FullQueuesRefuseABatchOnlyIfNoRowMayBeStored`, `test_merge_backlog.py`.

## A related report that needs no change

The operator page says Degraded from 1% of failed requests while `healthy` is true, and the alert for a full
disk is critical while the status says `degraded`. In both, the stricter signal exists and holds. Counting
failed requests in `healthy` was rejected: one client that ignores its 429s would then stop every restart
loop that waits for `healthy`. The page and `WaybillRequestsFailing` report them instead.
