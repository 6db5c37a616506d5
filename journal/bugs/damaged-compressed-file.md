# Damaged compressed input stored altered events

**Status.** Fixed by [verified input](../verified-input.md): a pipe's events are withheld until their checksum
(`test_withheld_events_of_a_slow_pipe_are_sent_once_verified`). A zstd frame without a checksum is a
[limit](../../docs/guarantees.md#limits).

- **Found by:** a model's audit of the manual.
- **Symptom:** After a flipped bit in a `.gz` file, `waybill ingest` saved altered events and then failed. Likewise it
  saved the `1.250` of a pipe as 1.25 before a later row showed a decimal comma.
- **Cause:** The checksum follows the data, and batches were sent as they were decoded.
- **Fix:** `InputLookahead` withholds a member until its checksum matches, and CSV from its first ambiguous point until
  its end. A truncated member is dropped, because damage can look like a truncation. The first fix, a separate pass for
  each check, covered only complete regular files.
- **Cost:** A second read, decompression and splitting of CSV rows. For a pipe, up to 64 MiB of memory and 100 ms of
  waiting. The events of a truncated member are no longer saved, so
  `test_command_saves_the_members_before_a_truncated_one` replaces the test that required them.
- **Left in release 3:** A pipe that is slower or longer than those limits. No complete fix is possible: the events of a slow
  pipe are due within about 200 ms, and until the checksum or the comma arrives, its bytes equal those of a valid live
  feed, whose events must be saved (`test_withheld_events_of_an_open_pipe_are_sent`). Saved events cannot be deleted. A
  temporary file would only raise the size limit, since a fast feed may never end either.
- **Tests:** `test_ingest_lookahead.py`, `test_command_saves_nothing_of_a_file_that_fails_its_checksum`. Expected to
  fail: `test_compressed_slow_pipe_stores_no_altered_event`,
  `test_grouped_digits_from_a_slow_pipe_are_not_stored_as_a_fraction`.
