# A growing CSV file stored a truncated event

**Status.** With [verified input](../verified-input.md), the command also fails while that file is open for writing. A file
that was cut and then closed is a [limit](../../docs/guarantees.md#limits), and the expected failure shows it.

- **Found by:** an independent model tester.
- **Symptom:** A file that was still being copied ended in its last cell. `waybill ingest` stored that row, and the
  complete file then added the whole one.
- **Cause:** Only the last row of a pipe needed a line end.
- **Fix:** Before it sends such a row, the command waits until the file has not been modified for a second, and fails if
  its size or modification time has changed since it was opened.
  Detecting a writer with a file lease was rejected: it needs ownership of the file, and an open file may
  be complete.
- **Cost:** Up to a second for a new file without a last line end.
- **Left in release 3:** A copy that has stopped for longer. Its bytes are also a complete file, since RFC 4180 makes the last
  line end optional, so a refusal would refuse valid files.
- **Tests:** `test_last_row_of_a_growing_csv_file_is_not_sent_truncated`. Expected to fail:
  `test_csv_file_that_is_truncated_in_its_last_cell_stores_no_altered_event`.
- **Gaps:** A later tester filled a preallocated file out of order, and the NUL bytes joined two partial rows. A row with
  a NUL byte gets the same check.
  The first version compared the size with the bytes read so far, and refused complete files
  (`test_complete_csv_file_with_an_early_nul_byte_is_sent`).
- **A lagging modification time:** The second counts from that time, so a tester's file whose time lagged by 3 s, as on a file
  server with a slow clock, got no wait. That is the open case sooner. Always waiting would cost a second for each complete
  file without a last line end, and was not tried.
- **A size at a block boundary:** A full disk, a killed copy and a killed writer with a stdio buffer leave a multiple of 4,096 bytes. Such an
  uncompressed file now needs a last line end (`test_last_row_that_ends_at_a_block_boundary_needs_a_line_end`). That refuses the last row of one in 4,096 complete files without one.
  After SIGKILL, `awk` and `cp` left such a size in 10 of 10 runs each, and Python's `write` of whole rows left a line end. A download can end anywhere.
- **Refusing every such row:** Built and reverted, as the commit "Try refusing every last CSV row without a line end". It passes the expected failure, and refuses every
  complete file without a last line end, which RFC 4180 and the manual allow. `LastCsvRowNeedsALineEndOnlyInAPipe` showed that.
