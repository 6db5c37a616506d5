# No command read a quarantined segment

**Symptom.** An independent model tester found that eight seconds of `EIO` at a start put a segment
into the quarantine, from which nothing recovered its 500 intact events. A model reviewer also read
that the node then restarted once more.

**Cause.** The entry has the part id zero, and every reader took it for a part file. The store also
kept the path handle of the file that it had replaced.

**Fix.** `quarantine_contents.h` finds the records of any generation in such an entry. Healing,
`restore`, `inspect`, `purge`, `accept-loss` and `recover` use it. Extracting the records as entries
of their own would have brought purged ones back at each start. The handle is opened again.

A second model tester found that one flipped bit in a record header hid the intact part behind it, which
`purge` then deleted. The bytes between valid records are now salvaged too
(`RestoresARecordWithADamagedHeader`).

**Cost.** None.

**Test.** `FindsAPartInAQuarantinedSegment`, `RestoresTheRecordsOfASegment`,
`ReplacedSegmentDoesNotEndTheRun`, `test_purge_keeps_a_whole_segment_until_it_is_restored`.
