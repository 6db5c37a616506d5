# A local time was stored twice across a `tzdata` update

Found by an independent model tester.

- **Symptom.** `00:30` in a zone whose offset for that day has changed is a second event when it is sent again.
- **Cause.** A row has only the UTC time, and row identity is frozen.
- **Why the rows cannot fix it.** Let a client send `00:30` local under +02:00, or else `22:30Z`. Both leave the
  same bytes. After the change to +01:00, `00:30` local arrives. It is a resend in the first history and a new
  event at `23:30Z` in the second, so no function of the stored rows answers both.
- **Pinning** a zone's rules at its first use stores every later event of the changed period an hour off, and
  drops the new event of the second history.
- **Refusing every changed time** would end a zone's local times for good once it abolishes summer time.
- **Fix.** From cluster version 3, the topology records the times that were converted with each offset. A node extends
  the record before it writes, and an event whose local time was recorded with another offset is invalid. The record is a
  set, so `recover` and a restore merge it by union. It has hours, and whole years for times before yesterday: with
  years alone, one estimated arrival would block months of a live feed after a change.
- **Cost.** One log record for each zone and hour of a live feed, for which that batch waits. After a late update, new events
  of the recorded times are refused too, those of a live feed for up to an hour. Beyond 2,048 periods the most distant
  ones are dropped, since a refusal would let one bad file stop every feed. Changes of rules after 2200 are not noticed.
- **Times without a record.** Cluster versions 1 and 2 have left none, and the rows cannot give the exact answer. They do allow a refusal.
  The finalize of version 4, and a restore of an earlier backup, add the stored times to the record under the zone `Etc/Unknown`. For a local time near
  those, the gateway asks the shards for copies of the row that are shifted by 30 or 60 minutes or by another offset of the zone. A copy without a clock
  order version makes the time invalid, unless the row itself is stored. Nothing shows whether release 3 or an older one stored a row, so both count.
  It costs one strong read of about six rows for each, and nothing for times with an offset or in a new cluster. It also refuses the first event
  after the finalize of an hourly series whose events differ only in their time. A timeline lookup for each row would have cost 15 times the write.
- **Tests.** `test_local_time_is_stored_once_across_a_tzdata_update`, `test_restored_local_time_is_stored_once`,
  `test_concurrent_batches_each_record_their_local_times`, `test_unrecorded_local_times.py`, `UsedOffsetsTest`.
