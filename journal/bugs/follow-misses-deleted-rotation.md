# `--follow` reported no gap for a file that was written and deleted during a stop

Found by an independent model tester. A reviewer showed the evidence.

- **Symptom.** The file's events were missing, with exit code 0. If it ended within a CSV row's first cell, the rest was stored as a row.
- **Cause.** Only a file that the checkpoint knew could be missed.
- **Fix.** An absent number below that of the known file is a gap. See [followed-file-identity.md](../followed-file-identity.md#an-absent-number).
- **Cost.** One optional member in a checkpoint. A restart waits up to 20 s if a number is absent.
- **Open.** Dates as names leave no evidence: `test_log_that_is_written_and_deleted_during_a_stop_is_a_gap` is expected to fail.
  A tester showed that the numbers are not checked either if the live file was absent at the stop, or empty under `copytruncate`. And with `compress`, any file passes for an empty one that the rotation count has deleted. No fix was tried: `test_deleted_file_after_a_stop_with_an_empty_log_is_a_gap`.
  With `start 2`, a first rotation during a stop is a false gap: `test_first_rotation_with_the_number_two_is_no_gap`.
- **Tests.** `test_numbered_file_that_is_written_and_deleted_during_a_stop_is_a_gap`, `AbsentNumberOfALaterFileIsAGap`, and two unit tests against false gaps.
