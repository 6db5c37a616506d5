# `--follow --rejects` stored rows under the previous CSV header

Found by an independent model tester.

- **Symptom.** A new header with renamed columns was rejected as one event, and the later rows were stored with exchanged fields. A header that was joined to the
  start of a row gave the field `2event_id`. One that only prepended a column was taken for such a joined line, so every later row was rejected.
- **Cause.** `SkipMalformedLine` decided again whether the line was a header, with a weaker test than the reader's. A file without a readable header always inherited the previous one.
- **Fix.** It uses the reader's test too. A new file inherits no header if its first line has as many cells, all distinct words without a digit. A later header
  counts as joined if its first name is a known one after a digit. Each of these fails the command, as the manual says of a header that cannot be read.
- **Undone.** A second tester showed that my first rules refused valid input: `address1` counted as joined, `error,NULL,NULL` as a header, and `delivered,` before the
  old header as a new column, which rejected every later row. The first two are narrowed, and the third is reverted.
- **Cost.** An invalid first row of distinct words stops the command.
- **Open.** A header without any known name within a file, or with a digit, is one invalid row, and the old columns apply. A joined word becomes part of a name. A prepended column
  rejects the later rows. `test_row_after_an_ambiguous_header_keeps_its_status` is expected to fail.
- **Tests.** `test_header_that_cannot_be_read_ends_the_previous_columns`, `test_rows_after_a_line_that_resembles_an_unreadable_header_are_stored`.
