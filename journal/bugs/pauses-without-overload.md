# Backfills and lookups paused although that helped no write

- **Found:** An independent model tester, as three regressions against release 4.0.
- **Symptom:** While one shard had no quorum, late batches of the other shards got a 429 in 65 to 78% of their attempts, and on contended CPUs their lookups fell to half or a tenth.
  With etcd syncs of 50 ms, one backfill cost a light producer of late events half of its batches.
- **Cause:** Any live batch above a fixed latency counted as overload, also one that waited for a failed shard or for a slow log. All late batches shared one flow, which could wait only 62 ms.
- **Fix:** A latency excludes the wait for a failed shard, and for 10 s after such a wait the ages of the batches in flight do not count. A backfill pauses only if it is slow itself, and by the excess over the
  [usual latency](../cpu-shortage.md#what-the-pauses-and-the-probes-broke). Each producer has its own flow, which may wait for a whole pause, and a batch below 24 KiB is no backfill.
- **Test:** Four of `RequestAdmissionTest`, from `FailedShardPausesNeitherBackfillsNorLookups` on. `BackfillYieldsBeforeLookups` had a constant latency, and now starts with a fast batch.
- **Cost:** After a failed batch, a pause starts only once a slow one has ended.
