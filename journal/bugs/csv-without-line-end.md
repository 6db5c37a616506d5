# CSV without a line end gave a truncated event, or none

Found by an independent model tester.

- **Symptom.** A pipe whose producer died in the last cell stored an event under a truncated id. A file
  sent with `curl -d`, which removes line ends, got a 200 with no event.
- **Cause.** RFC 4180 allows a last row without a line end.
- **Fix.** The command refuses such a row from any pipe. A last quote may be half of an escaped one, and
  a compressor ends its stream normally when its own producer dies, so neither is an exception. An
  unterminated header with four consecutive digits is refused everywhere.
- **Cost.** `cat FILE | waybill ingest -` needs a final line end.
- **Tests.** `LastCsvRowNeedsALineEndOnlyInAPipe`, `QuoteOrCompressionDoesNotCompleteTheLastRowOfAPipe`,
  `RowsWithoutLineEndsAreNotAHeader`.
- **One terminated line.** A later tester's `echo $ROWS` ended the joined rows with a line end, and nothing was saved. A header
  with a time is now refused if no row follows it (`test_rows_on_the_line_of_the_header_are_refused`).
- **Names that end in a time.** That check also refused a CSV without rows that had a name such as `field_1772716680000`.
  Letters can precede a joined row's time only if `event_time` is the first column, and the rest of a row then follows.
  Other such names now pass (`test_header_without_rows_may_have_a_name_that_ends_in_a_time`). A header that equals a joined
  row, or has a bare time as a name, is ambiguous and keeps the message.
  The first version also passed a tester's joined row that lacked a cell, so only names that end in epoch digits pass now.
