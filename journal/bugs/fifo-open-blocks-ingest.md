# A FIFO without a producer stalled the earlier inputs of `ingest`

**Status.** The later case is fixed too. Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** `ingest FILE FIFO` did not send the file's last batches until the FIFO had a producer, and then timed out.
- **Cause:** The blocking `open` ran on the event loop.
- **Fix:** It runs on a worker.
- **Test:** `test_file_is_saved_while_a_later_fifo_has_no_producer`.
- **Left in release 3:** Another model tester showed that neither an earlier file's failure nor the first signal ends that wait
  (`test_failed_ingest_exits_while_a_later_fifo_has_no_producer`). No fix was tried, for lack of time.
