# A stray quote dropped thousands of CSV rows

Found by an independent model tester.

- **Symptom.** 39,990 rows vanished in one rejection. If the closing quote was in the same column, they
  were stored as one cell of a valid event, even with `on_invalid=fail`.
- **Cause.** Only a quoting error of a multi-line row was fatal; its size and cell count were not.
- **Fix.** `RecordReader` splits the cells, and ends the input at any such error, or if a quoted cell
  contains a line with the cells of an event. The header gets the same check.
- **Cost.** A cell that really quotes a row of its own file must be sent as JSON. Marked CSV is exempt.
- **Test.** `StrayQuoteFailsTheBatchWhateverTheJoinedRowLooksLike`.
- **Third tester.** The check needed two lines that look like events, so a multi-line cell or a bad time in one
  row hid the other. Now any such line counts, except the one with the record's own time. A renamed header
  after a row without a line end is found by two names of columns
  (`JoinedRowIsFoundWhateverTheOtherRowLooksLike`, `RenamedHeaderAfterARowWithoutALineEndEndsTheInput`).
- **Fourth and fifth testers.** Physical lines were judged, so the cells after a valid multi-line cell looked like an event,
  and a joined row with a multi-line cell did not. Now the lines within each cell are judged, against the columns that they
  would have (`MultiLineCellDoesNotHideJoinedRows`, `CellsAfterAMultiLineCellAreNoJoinedRow`).
