# A retraction or a shard merge gave a valid feed cursor a 410

Found by an independent model tester.

- **Symptom.** A retraction within the equal times at which a page ended invalidated a third of the cursors. So did each merge of an
  idle shard with one that had attached parts before the cursor was issued.
- **Cause.** A page may be read after its window's version, but the next one required only the window's, and so could see the retracted
  tie again. An idle shard's position had the version of its last edit, which preceded the other shard's attach.
- **Fix.** The position within a shipment has the version that was read. A window ends at the last log record that its replica knows.
- **Cost.** The next page may wait until its replica knows that record. A cursor's text can change without a change.
- **Test.** `test_feed_cursor_outlives_a_retraction_that_a_replica_lacks`, `test_feed_cursor_outlives_the_merge_of_an_idle_shard_with_a_restored_one`.
