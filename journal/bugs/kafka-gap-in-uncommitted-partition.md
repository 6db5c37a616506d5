# `ingest --kafka` reported no gap in a partition that had been empty

Found by an independent model tester.

- **Symptom.** The partition got 4,000 records during a stop, and retention deleted 1,600. The restarted command exited with 0.
- **Cause.** Only stored records gave a commit, so the partition looked like one of a new group.
- **Fix.** Every 30 s and at its exit, the command commits offset 0 for each assigned partition that has never had a record. That passes no record.
  It does not in a dry run, or unless `auto.offset.reset` is `earliest`.
- **Cost.** One request for each such partition, once. With the brokers down, a tester measured an exit of 3.3 s instead of 0.4 s. If its first transaction is aborted and deleted before any other record, that is a false gap.
- **Left.** A partition that retention had emptied before the group's first start, and a kill within the first 30 s (`test_deleted_records_of_a_partition_that_was_emptied_are_a_gap`).
- **Test.** `test_deleted_records_of_a_partition_that_was_empty_are_a_gap`.
