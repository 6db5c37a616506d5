# A local time is stored twice across a `tzdata` update (open)

Found by an independent model tester.

- **Symptom.** `00:30` in a zone whose offset for that day has changed is a second event when it is sent again.
- **Cause.** A row has only the UTC time, and row identity is frozen.
- **Why the rows cannot fix it.** Let a client send `00:30` local under +02:00, or else `22:30Z`. Both leave the
  same bytes. After the change to +01:00, `00:30` local arrives. It is a resend in the first history and a new
  event at `23:30Z` in the second, so no function of the stored rows answers both.
- **Pinning** a zone's rules at its first use stores every later event of the changed period an hour off, and
  drops the new event of the second history.
- **Refusing** the changed times is possible, but was not built. It needs a replicated record of each zone's
  rules and of the times accepted under them, written before the acknowledgement and kept through `recover` and
  restores. Releases 1 and 2 have left no such record. A record on each node would miss a resend to another node.
- **Test.** `test_local_time_is_stored_once_across_a_tzdata_update`, which is expected to fail.
