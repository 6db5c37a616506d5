# Records that Kafka had deleted unread were skipped with exit code 0

Found by an independent model tester.

- **Symptom.** 48,000 of 100,010 records were missing, and the result did not say so.
- **Cause.** `auto.offset.reset` also applies to an offset that is out of range.
- **Fix.** A jump from below the partition's first offset is a gap, which is logged, listed and fails the command at its end. Other jumps are normal under compaction and transactions.
- **Cost.** One request for the committed offset at each such jump. A transaction's marker that expires during a stop counts as a gap of one offset.
- **Test.** `test_records_that_kafka_has_deleted_are_a_gap`.
