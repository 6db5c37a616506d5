# `ingest` stored the hole of a truncated CSV file in a cell

**Status.** Both later cases are fixed by [verified input](../verified-input.md), and their tests pass.

- **Found by:** an independent model tester.
- **Symptom:** After a `copytruncate` rotation, `tail -F | waybill ingest -` stored NUL bytes before the next row's first cell.
- **Cause:** A producer without `O_APPEND` keeps its offset, so the file starts with a hole. Only a growing regular file was checked.
- **Fix:** The command rejects a CSV row that starts with a NUL byte, except in a marked CSV.
- **Test:** `test_csv_row_after_the_hole_of_a_truncated_file_is_rejected`.
- **Regression:** Another model tester showed that this rejection preceded the check for a growing file, so a preallocated one
  gave exit code 0 under `--on-invalid=report`. That check is now first (`test_last_row_of_a_growing_csv_file_is_not_sent_truncated`).
- **Left in release 3:** A hole within a row is still stored, and one before a quoted cell with a line end stores a fragment
  (`test_hole_in_a_csv_pipe_stores_no_altered_event`). No fix was tried, for lack of time.
- **Left in release 3, too:** An unwritten range of over 1 MiB is an oversized record, which skips the check for a growing file
  (`test_ingest_fails_on_a_growing_csv_file_with_a_large_unwritten_range`). No fix was tried, for lack of time.
