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
- **Cost of that check.** A CSV without rows is also refused if a name ends in digits that are a valid epoch time.
