# `ingest --kafka` took a deleted transaction marker for a gap

Found by an independent model tester.

- **Symptom.** After retention had emptied a partition that was read to its end, a restarted command reported a gap and exited with 1.
- **Cause.** The commit stayed directly after the last record, before the marker and any aborted records.
- **Fix.** The second read continues to the next record or the log's end, and the commit moves there. Its metadata names the last record, and a
  record that later appears in between is read again.
- **Cost.** One more fetch for each commit of an idle partition. An aborted transaction that is both written and deleted during a stop is still a gap.
- **An emptied partition.** A tester found that the commit did not advance once retention had deleted the last record. That record now remains the commit's anchor
  while the partition's first offset is not above the commit, so that no unread offset is deleted.
- **Tests.** `test_deleted_transaction_markers_are_no_gap`, `test_aborted_transaction_in_an_emptied_partition_is_committed`.
