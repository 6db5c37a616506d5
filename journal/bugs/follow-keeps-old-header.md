# `--follow --rejects` stored rows under the previous CSV header

Found by an independent model tester.

- **Symptom.** A new header with renamed columns was rejected as one event, and the later rows were stored with exchanged fields. A header that was joined to the
  start of a row gave the field `2event_id`. One that only prepended a column was taken for such a joined line, so every later row was rejected.
- **Cause.** `SkipMalformedLine` decided again whether the line was a header, with a weaker test than the reader's. A file without a readable header always inherited the previous one.
- **Fix.** It uses the reader's test too. A new file inherits no header if its first line has as many cells, no digit, and a word as its time. A later header
  counts as joined if an unknown first name has a digit. Each of these fails the command, as the manual says of a header that cannot be read.
- **Cost.** An invalid first row without any digit stops the command. A joined id without a digit still becomes part of a name.
- **Tests.** `test_header_that_cannot_be_read_ends_the_previous_columns`, `test_header_that_prepends_a_column_replaces_the_previous_one`.
