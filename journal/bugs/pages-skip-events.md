# A later page came from an older replica

- **Found:** By an independent model tester.
- **Symptom:** With no fault, a timeline, scan or export had the first events of a batch and not the
  rest. A restored cluster misread the cursors of its source.
- **Cause:** A cursor named only a position, and a bounded read accepts a replica that is a second
  behind.
- **Fix:** From cluster version 3 a cursor ends with the token of its page, and an export carries the
  version within a shard. Where the version is unknown (before finalize, or in a cursor that a client
  computed), the page is a strong read, for which the agreement of all replicas may replace the
  coordinator. Older replicas ignore that fallback, and so are only stricter. A later page of a scan is
  always such a read, except that a stale one needs only its token while no coordinator answers.
- **Cost:** A round trip to the coordinator for each later page of a scan, and before finalize of a
  timeline. With neither a coordinator nor all replicas, a stale page without a version gets a 503, and
  so may a stale scan of several shards, whose cursor has only their highest version. Cursors are 33
  characters longer. A cursor from before finalize still names no cluster.
- **Test:** `test_page_versions.py`, `ReadContinuationTest`, and the checker's rules
  `partial_version_read` and `stale_scan_page`.
- **A regression of the fix:** A second tester found that replicas of release 2, being stricter, served no
  later page without a coordinator. Such a replica is now asked again with a token that only an agreement
  covers (`test_pages_continue_on_older_replicas_without_a_coordinator`).
