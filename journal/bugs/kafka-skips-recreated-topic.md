# `ingest --kafka` skipped the start of a recreated topic

Found by an independent model tester, with a broker of its own.

- **Symptom.** The topic was deleted and created again while the command did not fetch. It stored 20 of 30 new records, and exited with 0.
- **Cause.** Kafka removes a group's offsets with their topic. Without one, the second read started at the member's old position.
- **Fix.** The command remembers each partition's last commit. Without any, the second read starts at the first record, unless `auto.offset.reset` says otherwise.
  The offset of a rewind keeps its digest too; without it, a second truncation was invisible.
- **Cost.** None.
- **Test.** `test_recreated_topic_is_read_from_its_start`, `test_record_that_replaces_a_committed_marker_is_stored`.
